-- The sqlite3 shell of 3.40.1 made sqlite-3.40-unique.db from this. Later versions round 2.675 down.
CREATE TABLE item (price REAL);
CREATE UNIQUE INDEX by_cents ON item (round(price, 2));
INSERT INTO item VALUES (2.67), (2.675);

-- The sqlite3 shell of 3.40.1 made sqlite-3.40-parent.db from this. Later versions round 2.675 down.
CREATE TABLE item (id INTEGER PRIMARY KEY, price REAL, cents AS (round(price, 2)));
CREATE UNIQUE INDEX by_cents ON item (cents);
CREATE TABLE child (cents REFERENCES item (cents) ON DELETE CASCADE);
INSERT INTO item (id, price) VALUES (1, 2.675), (2, 2.67), (3, 5);

-- The sqlite3 shell of 3.40.1 made sqlite-3.40-constraint.db from this. Later versions round 2.675
-- down, and this index cannot be dropped.
CREATE TABLE item (price REAL, cents AS (round(price, 2)) UNIQUE);
INSERT INTO item VALUES (2.67), (2.675);

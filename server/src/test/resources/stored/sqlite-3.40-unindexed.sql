-- The sqlite3 shell of 3.40.1 made sqlite-3.40-unindexed.db from this. Later versions spell 3 * 1.1
-- with more digits.
CREATE TABLE free (net REAL, count, label TEXT AS (net || '') STORED);
INSERT INTO free VALUES (3 * 1.1, 5);

-- A trigger names these columns, so no upgrade touches them.
CREATE TABLE named (net REAL, count, code TEXT AS (net || '') STORED);
INSERT INTO named VALUES (3 * 1.1, 5);
CREATE TABLE chained (net REAL, count, gross AS (net * 1.1), code TEXT AS (gross || '') STORED UNIQUE);
INSERT INTO chained VALUES (3, 5), (0, 5);
CREATE TRIGGER gone AFTER DELETE ON named BEGIN SELECT old.code; END;

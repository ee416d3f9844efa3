-- The sqlite3 shell of 3.40.1 made sqlite-3.40-named.db from this. Later versions spell 3 * 1.1
-- with more digits. A foreign key and a virtual table name these columns, so no upgrade touches them.
CREATE TABLE stock (net REAL, count, code TEXT AS (net || '') STORED UNIQUE);
CREATE TABLE orders (code REFERENCES stock (code));
INSERT INTO stock VALUES (3 * 1.1, 5);

CREATE TABLE sums (x);
CREATE VIRTUAL TABLE search USING fts5 (x, content = sums);
INSERT INTO sums VALUES (3 * 1.1);
INSERT INTO search (search) VALUES ('rebuild');

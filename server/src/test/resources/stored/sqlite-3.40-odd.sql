-- The sqlite3 shell of 3.40.1 made sqlite-3.40-odd.db from this. It has what later versions cannot
-- read or compute, or compute so that a constraint breaks.
CREATE VIRTUAL TABLE papers USING fts4 (author, compress=zip, uncompress=unzip);

CREATE TABLE sums (x);
INSERT INTO sums VALUES (3 * 1.1);
CREATE VIRTUAL TABLE short USING fts5 (x, cont = sums);
INSERT INTO short (rowid, x) VALUES (1, 'prepared');

CREATE TABLE typed (a TEXT, free ANY, b INT AS (a)) STRICT;
CREATE INDEX by_b ON typed (b);
INSERT INTO typed VALUES ('x', '01'), ('2', 2.0);
CREATE TABLE kept (a TEXT, c INT AS (a) STORED) STRICT;
INSERT INTO kept VALUES ('x'), ('2');
CREATE TABLE keyed (a TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
INSERT INTO keyed VALUES ('x');
ALTER TABLE keyed ADD COLUMN b INT AS (a);

CREATE TABLE docs (doc, size AS (length(doc)) STORED UNIQUE);
INSERT INTO docs VALUES ('{"a":1}'), ('');
ALTER TABLE docs ADD COLUMN a AS (doc ->> 'a');

-- Later versions give the first row what the second has now.
CREATE TABLE shifted (x, cents AS (round(x, 2)) STORED UNIQUE);
INSERT INTO shifted VALUES (1.015), (1.005);
-- They give the first two rows one value.
CREATE TABLE merged (x, cents AS (round(x, 2)) STORED UNIQUE);
CREATE TABLE merged_too (other, x, cents AS (round(x, 2)) STORED UNIQUE);
INSERT INTO merged VALUES (2.675), (2.67), (1.005);
INSERT INTO merged_too SELECT 0, x FROM merged;

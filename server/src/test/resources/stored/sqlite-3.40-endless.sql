-- The sqlite3 shell of 3.40.1 made sqlite-3.40-endless.db from this. The text of the second index
-- cannot be read in any time.
CREATE TABLE item (price REAL);
INSERT INTO item VALUES (0.1 + 0.7);
CREATE INDEX by_text ON item (price || '');
CREATE VIRTUAL TABLE first USING fts5 (price, content = item);
INSERT INTO first (first) VALUES ('rebuild');
CREATE VIEW numbers AS WITH n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n) SELECT id FROM n;
CREATE VIRTUAL TABLE second USING fts4 (id, content=texts);
CREATE VIEW texts AS SELECT id AS rowid, id FROM numbers;

-- The sqlite3 shell of 3.40.1 made sqlite-3.40-words.db from this. Later versions spell these reals
-- with other words, and more of them.
PRAGMA page_size = 4096;
CREATE TABLE item (id INTEGER PRIMARY KEY, name, price REAL);
INSERT INTO item VALUES (1, 'pen', 0.1 + 0.7), (2, 100 * 1.1, 3 * 1.1);
CREATE INDEX by_text ON item (price || '');

-- This one counts a row too few, since it was told to delete one that it never had.
CREATE VIRTUAL TABLE late USING fts5 (name, price, content = item, columnsize = 0);
INSERT INTO late (late) VALUES ('rebuild');
INSERT INTO late (late, rowid, name, price) VALUES ('delete', 9, 'old', 5);

CREATE VIRTUAL TABLE plain USING fts5 (name, price, content = item);
CREATE VIRTUAL TABLE threes USING fts5 (name, price, content = item, tokenize = trigram);
INSERT INTO plain (plain) VALUES ('rebuild');
INSERT INTO threes (threes) VALUES ('rebuild');

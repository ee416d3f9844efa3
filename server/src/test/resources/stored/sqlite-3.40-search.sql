-- The sqlite3 shell of 3.40.1 made sqlite-3.40-search.db from this. Later versions spell 3 * 1.1
-- with more digits.
CREATE TABLE item (id INTEGER PRIMARY KEY, name, price REAL);
INSERT INTO item VALUES (1, 'pen', 3 * 1.1), (2, 'draft', 3 * 1.1), (3, 'ink', 3 * 1.1), (4, 'pad', 2);
CREATE VIRTUAL TABLE whole USING fts5 (name, price, content = item, content_rowid = id, prefix = 2);
CREATE VIRTUAL TABLE brief USING fts5 (price, content = item, detail = none, columnsize = 0);
CREATE VIRTUAL TABLE old USING fts4 (name, price, content=item);
INSERT INTO whole (whole) VALUES ('rebuild');
INSERT INTO brief (brief) VALUES ('rebuild');
INSERT INTO old (old) VALUES ('rebuild');

-- The app has left a row out of these, and given another its own words.
CREATE VIRTUAL TABLE some USING fts5 (name, price, content = item);
CREATE VIRTUAL TABLE old_some USING fts4 (name, price, content=item);
INSERT INTO some (rowid, name, price) VALUES (1, 'pen', 3 * 1.1), (3, 'prepared', 3 * 1.1);
INSERT INTO old_some (docid, name, price) VALUES (1, 'pen', 3 * 1.1);

-- This one keeps its own text.
CREATE VIRTUAL TABLE signs USING fts5 (price, tokenize = "unicode61 tokenchars 'c='");
INSERT INTO signs SELECT price FROM item;

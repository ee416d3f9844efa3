-- The sqlite3 shell of 3.40.1 made sqlite-3.40-texts.db from this. Later versions spell 0.1 + 0.7
-- as 0.79999999999999993.
CREATE TABLE item (id INTEGER PRIMARY KEY, name, price REAL, label AS (price || ' EUR'));
INSERT INTO item VALUES (1, 'pens', 0.1 + 0.7), (2, 'draft', 0.1 + 0.7), (3, 'ink', 0.1 + 0.7),
  (4, 'cap', 0.1 + 0.7), (5, 'pad', 2), (6, 'agreed "here"', 0.1 + 0.7);
CREATE VIEW shown AS SELECT id AS rowid, name, price || '' AS price FROM item;

CREATE VIRTUAL TABLE own USING fts4 (price);
INSERT INTO own SELECT price FROM item;

CREATE VIRTUAL TABLE virtual4 USING fts4 (label, content=item);
CREATE VIRTUAL TABLE virtual5 USING fts5 (label, content = item);
INSERT INTO virtual4 (virtual4) VALUES ('rebuild');
INSERT INTO virtual5 (virtual5) VALUES ('rebuild');

-- The app has left row 2 out of these, and given rows 3 and 4 words of its own.
CREATE VIEW chosen AS
  SELECT id, CASE id WHEN 3 THEN 'own' WHEN 4 THEN 'cap more' ELSE name END, price
  FROM item WHERE id != 2;
CREATE VIRTUAL TABLE uncounted USING fts4 (name, price, content=item, matchinfo=fts3);
CREATE VIRTUAL TABLE mixed USING fts4 (name, price, content=item, prefix=2, order=desc);
CREATE VIRTUAL TABLE stemmed USING fts4 (name, price, content=item, tokenize=porter);
CREATE VIRTUAL TABLE viewed4 USING fts4 (name, price, content=shown);
CREATE VIRTUAL TABLE viewed5 USING fts5 (name, price, content = shown);
INSERT INTO uncounted (rowid, name, price) SELECT * FROM chosen;
INSERT INTO mixed (rowid, name, price) SELECT * FROM chosen;
INSERT INTO stemmed (rowid, name, price) SELECT * FROM chosen;
INSERT INTO viewed4 (rowid, name, price) SELECT * FROM chosen;
INSERT INTO viewed5 (rowid, name, price) SELECT * FROM chosen;

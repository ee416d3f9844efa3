-- The sqlite3 shell of 3.40.1 made sqlite-3.40-drifting.db from this. Later versions round 2.675
-- down. No table has an index on a stored column.
CREATE TABLE checked (note, price, paid, due AS (round(price, 2)) STORED, CHECK (paid <= due));
INSERT INTO checked VALUES ('', 2.675, 2.68), ('', 3, 1);
CREATE TABLE tier (due PRIMARY KEY);
INSERT INTO tier VALUES (2.68), (2.67);
CREATE TABLE child (note, price, half AS (price / 2), generated REAL CONSTRAINT computed
  GENERATED ALWAYS AS (round(price, 2))STORED NOT NULL REFERENCES tier, last DEFAULT 7);
INSERT INTO child (rowid, note, price) VALUES (5, '', 2.675);

CREATE TABLE missed (id INTEGER PRIMARY KEY, note, price, label AS ('a ' || round(price, 2)) STORED);
CREATE VIRTUAL TABLE missed_search USING fts5 (label, content = missed, content_rowid = id);
CREATE TRIGGER on_price AFTER UPDATE OF price ON missed BEGIN
  INSERT INTO missed_search (missed_search, rowid, label) VALUES ('delete', old.id, old.label);
  INSERT INTO missed_search (rowid, label) VALUES (new.id, new.label);
END;
INSERT INTO missed VALUES (1, 0, 2.675);
INSERT INTO missed_search (missed_search) VALUES ('rebuild');

-- No UPDATE of these does harm.
CREATE TABLE followed (id INTEGER PRIMARY KEY, note INT, price, label AS ('a ' || round(price, 2)) STORED);
CREATE VIRTUAL TABLE search USING fts5 (label, content = followed, content_rowid = id);
CREATE TRIGGER on_any AFTER UPDATE ON followed BEGIN
  INSERT INTO search (search, rowid, label) VALUES ('delete', old.id, old.label);
  INSERT INTO search (rowid, label) VALUES (new.id, new.label);
END;
INSERT INTO followed VALUES (1, 0, 2.675);
INSERT INTO search (search) VALUES ('rebuild');

CREATE TABLE beside (id INTEGER PRIMARY KEY, note CHECK (note != 'no'), price, title,
  due AS (round(price, 2)) STORED);
CREATE VIRTUAL TABLE titles USING fts5 (title, content = beside, content_rowid = id);
INSERT INTO beside VALUES (1, '', 2.675, 'tea');
INSERT INTO titles (titles) VALUES ('rebuild');

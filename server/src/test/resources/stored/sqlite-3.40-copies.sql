-- The sqlite3 shell of 3.40.1 made sqlite-3.40-copies.db from this. Later versions round 2.675 down.
CREATE TABLE item (id INTEGER PRIMARY KEY, note, price, due AS (round(price, 2)) STORED);
CREATE TABLE archive (id INTEGER PRIMARY KEY, note, price, due AS (round(price, 2)) STORED);
CREATE INDEX of_item ON item (due);
CREATE INDEX of_archive ON archive (due);
CREATE TRIGGER gone AFTER DELETE ON item BEGIN SELECT old.due; END;
INSERT INTO item VALUES (1, '', 2.675);

CREATE TABLE unnamed (id INTEGER PRIMARY KEY, note, price, label AS ('a ' || round(price, 2)) STORED);
CREATE VIRTUAL TABLE all_columns USING fts4 (content=unnamed);
INSERT INTO unnamed VALUES (1, '', 2.675);
INSERT INTO all_columns (all_columns) VALUES ('rebuild');

CREATE TABLE conditional (note, other, more, price, label AS ('a ' || round(price, 2)) STORED);
CREATE VIRTUAL TABLE search USING fts5 (label, content = conditional);
CREATE TRIGGER on_any AFTER UPDATE ON conditional BEGIN
  INSERT INTO search (search, rowid, label)
    SELECT 'delete', old.rowid, old.label WHERE old.price != new.price;
  INSERT INTO search (rowid, label) SELECT new.rowid, new.label WHERE old.price != new.price;
END;
INSERT INTO conditional (price) VALUES (2.675);
INSERT INTO search (search) VALUES ('rebuild');

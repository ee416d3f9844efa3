-- Release 0.3.0, in which no pattern matched a blob, ran this and exported flotilla-0.3.0-patterns.db.
CREATE TABLE files (name, size, is_text AS (name GLOB '*.txt'));
CREATE INDEX kept ON files (size) WHERE name LIKE 'keep%';
CREATE INDEX others ON files (size) WHERE name NOT LIKE 'keep%';
CREATE INDEX by_start ON files (name LIKE 'k%');
CREATE INDEX by_type ON files (is_text);
CREATE TABLE flagged (name, note, is_text AS (name GLOB '*.txt') STORED);
CREATE INDEX by_flag ON flagged (is_text);
CREATE TABLE checked (name CHECK (name NOT LIKE '%.txt'), note);
CREATE TABLE single (name, folder);
CREATE UNIQUE INDEX one_kept ON single (folder) WHERE name LIKE 'keep%';
INSERT INTO files VALUES (CAST('keep.txt' AS BLOB), 1), ('drop.bin', 2);
INSERT INTO flagged VALUES (CAST('keep.txt' AS BLOB), 1);
INSERT INTO checked VALUES (CAST('keep.txt' AS BLOB), 1);
INSERT INTO single VALUES (CAST('keep.txt' AS BLOB), 1), ('keep.bin', 1);

-- The sqlite3 shell of 3.40.1 made legacy-format.db from this. The format ignores DESC.
.dbconfig legacy_file_format on
PRAGMA page_size = 1024;
CREATE TABLE notes (day);
CREATE INDEX latest ON notes (day DESC);
INSERT INTO notes VALUES (1), (2), (3);
DELETE FROM notes WHERE day = 1;
ALTER TABLE notes ADD COLUMN tag DEFAULT 'none';

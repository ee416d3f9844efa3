-- The sqlite3 shell of 3.40.1 made sqlite-3.40.db from this. Later versions spell 0.1 + 0.2 with
-- more digits, and know 'subsec'.
CREATE TABLE prices (x REAL);
CREATE INDEX by_text ON prices (x || '');
CREATE TABLE "odd ' names" (x REAL, label AS (CAST(x AS TEXT)) UNIQUE);
CREATE TABLE "7" (at TEXT);
CREATE INDEX "timed ' ones" ON "7" (at) WHERE unixepoch(at, 'subsec') IS NOT NULL;
CREATE TABLE users (email TEXT);
CREATE INDEX by_email ON users (lower(email));
INSERT INTO prices VALUES (0.1 + 0.2);
INSERT INTO "odd ' names" VALUES (0.1 + 0.2);
INSERT INTO "7" VALUES ('2024-01-01');
INSERT INTO users VALUES ('Ada@example.com');

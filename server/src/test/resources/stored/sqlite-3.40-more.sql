-- The sqlite3 shell of 3.40.1 made sqlite-3.40-more.db from this. Later versions round 2.675 down,
-- and spell 3 * 1.1 with more digits. Their integrity check misses some of what follows from that.
CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT, price REAL);
CREATE INDEX dear ON item (name) WHERE round(price, 2) > 2.67;
INSERT INTO item VALUES (1, 'pen', 1.5), (2, 'ink', 2.675), (3, 'pad', 9);

CREATE TABLE stock (net REAL, count, label TEXT AS ((net * 1.1) || ' EUR') STORED);
CREATE INDEX by_label ON stock (label);
CREATE TRIGGER counted AFTER UPDATE ON stock BEGIN DELETE FROM item; END;
INSERT INTO stock VALUES (3, 5), (100, 5);

CREATE TABLE referred (x, code TEXT AS (x || '') STORED UNIQUE);
CREATE TABLE referring (c REFERENCES referred (code));
INSERT INTO referred VALUES (3 * 1.1);
INSERT INTO referring SELECT code FROM referred;
CREATE TABLE searched (x, words TEXT AS (x || '') STORED UNIQUE);
CREATE VIRTUAL TABLE search USING fts5 (words, content = searched);
INSERT INTO searched VALUES (3 * 1.1);
INSERT INTO search (search) VALUES ('rebuild');

CREATE TABLE sums (x);
INSERT INTO sums VALUES (3 * 1.1), ('other');
CREATE VIRTUAL TABLE own USING fts5 (x);
CREATE VIRTUAL TABLE old USING fts4 (x);
CREATE VIRTUAL TABLE external USING fts5 (x, content = sums);
CREATE VIRTUAL TABLE some USING fts5 (x, content = sums, columnsize = 0);
CREATE VIRTUAL TABLE bare USING fts4 (x, content='');
INSERT INTO own SELECT x FROM sums;
INSERT INTO old SELECT x FROM sums;
INSERT INTO external (rowid, x) VALUES (1, 'prepared'), (2, 'other');
INSERT INTO some (rowid, x) SELECT rowid, x FROM sums WHERE rowid = 1;
INSERT INTO bare (docid, x) VALUES (1, 'kept');

CREATE TABLE pragma_index_list (x);
CREATE TABLE pragma_table_xinfo (x);

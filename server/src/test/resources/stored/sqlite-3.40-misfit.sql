-- The sqlite3 shell of 3.40.1 made sqlite-3.40-misfit.db from this. Later versions spell the first
-- row's label differently, and cannot compute the second row's n, so they cannot rebuild the index.
CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT, price REAL, label TEXT AS (price), n INT AS (code)) STRICT;
CREATE INDEX by_label ON t (label, n);
INSERT INTO t VALUES (1, '1', 1.0 / 3), (2, 'x', 2);

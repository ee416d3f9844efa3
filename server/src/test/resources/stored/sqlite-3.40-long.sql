-- The sqlite3 shell of 3.40.1 made sqlite-3.40-long.db from this. Only the last row is stale.
CREATE TABLE t (note, price, due AS (round(price, 2)) STORED CHECK (due > 0));
WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) INSERT INTO t SELECT NULL, 1 FROM n;
INSERT INTO t VALUES (NULL, 2.675);

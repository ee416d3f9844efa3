-- The sqlite3 shell of 3.40.1 made sqlite-3.40-resting.db from this. Later versions round 2.675 and
-- 1.005 down.
CREATE TABLE plain (note, price, paid, due AS (round(price, 2)) STORED, CHECK (paid <= due));
CREATE TABLE keyed (note, price, paid, due AS (round(price, 2)) STORED, CHECK (paid <= due));
CREATE INDEX by_due ON keyed (due);
INSERT INTO plain VALUES ('', 2.675, 2.68);
INSERT INTO keyed VALUES ('', 2.675, 2.68), ('', 1.005, 0);

CREATE TABLE product (id INTEGER PRIMARY KEY, cost, label AS ('tea ' || round(cost, 2)) STORED);
CREATE VIEW "Docs" AS SELECT id, body FROM texts;
CREATE VIEW texts AS SELECT id, label AS body FROM product;
CREATE VIRTUAL TABLE search USING fts5 (body, content = 'docs', content_rowid = id);
INSERT INTO product VALUES (1, 2.675);
INSERT INTO search (search) VALUES ('rebuild');

CREATE TABLE source (x, rounded AS (round(x, 2)) STORED);
CREATE TABLE mirror (a, b);
CREATE TRIGGER copying AFTER INSERT ON source BEGIN INSERT INTO mirror SELECT * FROM source; END;
INSERT INTO source VALUES (2.675);

-- Nothing keeps what this view or this trigger reads.
CREATE TABLE free (x, cents AS (round(x, 2)) STORED);
CREATE VIEW shown AS SELECT * FROM free;
CREATE TRIGGER counting AFTER DELETE ON free BEGIN SELECT count(*) * 2 FROM free; END;
INSERT INTO free VALUES (2.675);

CREATE INDEX by_label ON product (label);
CREATE INDEX by_rounded ON source (rounded);
CREATE INDEX by_cents ON free (cents);

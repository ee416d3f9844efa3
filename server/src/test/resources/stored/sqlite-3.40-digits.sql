-- The sqlite3 shell of 3.40.1 made sqlite-3.40-digits.db from this. Nothing is written as JSON, but
-- a text of digits could have been.
CREATE TABLE copied (sku TEXT, price REAL, stock,
  label AS (sku || ' ' || price) STORED, doc AS (json_object('sku', sku, 'price', price)) STORED);
CREATE INDEX by_sku ON copied (lower(sku));
CREATE TABLE labels (copy);
CREATE TRIGGER added AFTER INSERT ON copied BEGIN INSERT INTO labels VALUES (new.label); END;
CREATE TRIGGER changed AFTER UPDATE OF sku, price ON copied BEGIN
  UPDATE labels SET copy = new.label WHERE copy = old.label;
END;
INSERT INTO copied VALUES ('10042', 0.1 + 0.2, 1);

CREATE TABLE indexed (sku TEXT, price REAL, stock,
  title AS (sku || ' ' || price) STORED, doc AS (json_object('sku', sku, 'price', price)) STORED);
CREATE INDEX by_title ON indexed (title);
INSERT INTO indexed VALUES ('10042', 0.1 + 0.2, 1);

-- The owner is in every key, so no statement can meet, replace or hint at another user's row.
CREATE TABLE todos (
  owner TEXT NOT NULL,
  id INTEGER NOT NULL,
  title TEXT NOT NULL CHECK (length(title) BETWEEN 1 AND 200),
  done INTEGER NOT NULL DEFAULT 0 CHECK (done IN (0, 1)),
  PRIMARY KEY (owner, id),
  UNIQUE (owner, title)
) STRICT, WITHOUT ROWID;

CREATE TABLE notes (
  owner TEXT NOT NULL,
  todo INTEGER NOT NULL,
  text TEXT NOT NULL CHECK (length(text) <= 2000),
  PRIMARY KEY (owner, todo),
  FOREIGN KEY (owner, todo) REFERENCES todos ON DELETE CASCADE
) STRICT, WITHOUT ROWID;

CREATE TABLE libsql_operations (name TEXT PRIMARY KEY, who TEXT NOT NULL, steps TEXT NOT NULL);

INSERT INTO libsql_operations VALUES
  ('list', 'user', json_array(
    'SELECT t.id, t.title, t.done, n.text AS note FROM todos t
     LEFT JOIN notes n ON n.owner = t.owner AND n.todo = t.id
     WHERE t.owner = $uid ORDER BY t.id')),
  ('add', 'user', json_array(
    'SELECT require(count(*) < 100, ''You have 100 things to do already.'')
     FROM todos t WHERE t.owner = $uid',
    'INSERT INTO todos (owner, id, title)
     SELECT $uid, coalesce(max(t.id), 0) + 1, :title FROM todos t WHERE t.owner = $uid
     RETURNING id')),
  ('mark', 'user', json_array(
    'UPDATE todos SET done = :done WHERE todos.owner = $uid AND todos.id = :id')),
  ('note', 'user', json_array(
    'REPLACE INTO notes VALUES ($uid, :id, :text)')),
  ('remove', 'user', json_array(
    'DELETE FROM todos WHERE todos.owner = $uid AND todos.id = :id'));

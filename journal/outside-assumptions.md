# What we assumed of our libraries

The code was read against SQLite's source and `sqlite3_io_methods` (3.54), RocksDB's log reader and iterator options,
pgJDBC's connection parameters, Netty's `MessageAggregator` and the Hrana 3 specification, and our decoders were fuzzed.

| Of | We assumed | In fact | Now |
|---|---|---|---|
| RocksDB | Opening a damaged store ends, in success or in an error. | If one byte gives a record in a log or manifest the type of a recycled log, the reader spins for ever. A torn tail can do it. The fuzzer met it within its first 40 seeds. | `RecordTypes` rewrites that byte first, and the checksum decides. |
| RocksDB | Damage is reported as corruption, or as a missing file. | A damaged `CURRENT` can name a file too long to open, and the node then would not start. Found by the second long run. | That is corruption too, so the node refills from its peers. |
| RocksDB | It always has descriptors. | An edge took 40,000 connections, and the node port any number, whatever the process's limit. | Both take a share of that limit. |
| SQLite | `xLock` is always asked for more, and `xUnlock` for less. | Either may be asked for what is already so, and must then do nothing. We found no way to provoke it. | Each moves only its own way. |
| SQLite | A library that loads will do. | One built without threads loads too. | It is refused. |
| SQLite | The file header's version is information. | Every commit rewrites it, so it can say which library last wrote. But an upload can claim any. | It is the [mark](sqlite-versions.md), and uploads are stamped. |
| pgJDBC | It connects to a server that can write. | Given several hosts it takes the first that answers, even a standby. | `targetServerType=primary`. Not run against a standby. |
| pgJDBC | Our `options` always apply. | The URL's own replace them, and with them the limit on an idle transaction. | They are `SET` on each connection. |
| PostgreSQL | A statement ends when the driver gives up. | It goes on waiting for its lock, and keeps a connection. | The driver cancels it first. |
| pgJDBC | Only its exceptions quote the URL. | It also logs one that it cannot parse. | Its log is off, and the URL is checked with the fleet file. |
| Netty | Joining WebSocket fragments is linear. | It copies all that it has after each 1,024. | A message has at most 16,384. |
| Netty | A client's fault is an `IOException` or a `DecoderException`. | Hanging up inside a message is neither, so anyone could fill the log with stack traces. Found by the fuzzer. | Any `CodecException` is the client's. |
| Netty | Its messages are safe to pass on. | That for a bad escape quotes the whole URL, token and all. Found by the test of secrets. | We word it ourselves. |
| Hrana | A stream too many is a protocol error. | It should fail alone, as should what the client has already sent on it. | It does, and so does a cursor. |

**Held.** `SQLITE_FCNTL_COMMIT_PHASETWO` comes after the last truncation and before the unlock, and its error is honoured.
Short reads are filled with zeros. A RocksDB scan's upper bound outside its prefix is undefined unless the scan is in total
order or kept to the prefix, and `RocksScan` is always one or the other.

**Left.** Hrana lets a client take any HTTP error as the end of its stream. After a 413 or 429 ours lives on, so its
transaction holds the write lock until the idle limit.

## The long run

Ten minutes on each of two cores, 100 to 120 s for each subject, from seed 7,000,000 at commit ad14cda. It found the damaged `CURRENT`, and the
store's figure is from after that fix. An earlier run, which also tried dumps and files on SQLite 3.54, had found nothing.

| Tokens | Page records | HTTP | Handshakes | Management bodies | Node messages | Query bodies | Database files | Dumps | WebSocket conversations | The store's log |
|---|---|---|---|---|---|---|---|---|---|---|
| 5,384,513 | 1,128,951 | 584,660 | 527,500 | 351,027 | 263,549 | 288,428 | 38,729 | 55,930 | 64,719 | 422 |

The fuzzers mutate valid input, with no feedback from coverage. Node messages are damaged as frames; a peer that holds the
secret and sends well-formed nonsense is outside the fault model. The first version of the request fuzzer passed while it
logged 111 stack traces, because the simulator notices logged errors only inside its own tasks.

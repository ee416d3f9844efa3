# A keyed create or delete that was refused was carried out later

- **Promise:** C6, B22
- **State:** fixed
- **Test:** `LateOrdersTest.aRefusedDeleteStaysRefusedUnderItsKeyAcrossSequencers`, `aRefusedCreateStaysRefusedUnderItsKey`; the simulator repeats refused calls
- **Cost:** a refusal under a key is a row in the central store and an entry at every replica, for a day. Not measured.

**Found by** an independent test of the catalog. A check of clients' records met a second way in: the repeat got 409, and the delayed first try then made the database.

**How it showed.** A delete got 404. The name was made, and the delete's repeat removed it.

**Cause.** Only a success left an entry, so only a success was remembered.

**Fix.** A 400, 403, 404 or 409 that depends on the catalog is an entry under the key (`KeptRefusals`), and is answered once that is published. What the edge itself finds, such as a missing source or a wrong `location`, goes to the sequencer to be kept too. 429 and 503 keep nothing.

The script failed on 923f892 and holds now.

# An override that loses nothing is a healing

Overrides [marked unconfirmed creates as lost](bugs/override-loses-unconfirmed-create.md) even when every disk was whole. The simulator had stopped creating databases around overrides, which hid that.

| Option | Outcome |
|---|---|
| Make every create that the heir lacks again | Tried in 0.4.0. It [served written databases empty](bugs/ops3-override-serves-empty.md). |
| Note each shard's commit in the catalog before confirming the create | Not built. It doubles a create's entries, and a database can take writes by name before its create is confirmed. |
| Use a healing's proof for an operator's order too | Chosen. It needs no new message or stored field. |

The open override keeps the operator's consent. Each attempt surveys the copies, and is a healing only if the proof holds and the witness's entry is there.
Once one attempt has gone without the proof, all later ones do, since it may have appointed an heir that lacks entries. A sequencer of 0.4.0 takes such a record for a plain healing, which is safe.

The first version sent a second survey for the witness's entry. `OverrideCrashTest` counts an override's messages to place its faults, and failed. One survey now serves both ends.

# flotilla up overwrote an operator's fleet folder

- **Promise:** O2, O5
- **State:** fixed
- **Test:** `e2e/src/elastic.alone.ts`, "keeps `flotilla up` out of its folder"
- **Cost:** none

An independent test of fleets ran `up` with `FLOTILLA_DIR` set to the operator's folder, whose `fleet.json` it replaced. It took any folder that had that file.
It now refuses a node's folder, or one that holds the nodes' own fleet files, before it makes its lock. The lock's absence would be no sign: a copied local cluster may lack it. The script failed on 923f892 and holds now.

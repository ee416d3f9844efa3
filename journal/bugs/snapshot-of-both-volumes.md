# On Kubernetes, a restored snapshot of both volumes passed the second mark

- **Promise:** A node notices an old copy of its data
- **State:** narrowed
- **Test:** "keeps the marks' claims out of backups" in the chart's test
- **Cost:** None

The list of known bugs had it, from reading the manual. Tools that back a whole namespace up take each pod's two claims together, so the mark goes back with the data and shows nothing.

**Fix.** The chart labels the mark's claim so that Velero leaves it out, and the manual names the label and the storage class for other tools. Nobody ran Velero itself.
A restore that also deletes the marks' claims still looks like new machines, and is left to the witnesses.

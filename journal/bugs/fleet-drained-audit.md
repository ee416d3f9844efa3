# Draining an edge took its calls off the audit list

- **Promise:** S26, S27
- **State:** partly fixed
- **Test:** `AuditOfFleetTest`; for what is left, `e2e/known/fleet-drained-audit.mjs`, expected to fail
- **Cost:** a drained edge that is off is named as unreachable until it is forgotten.

**Found by** an independent test of fleet operations.

**How it showed.** Once an edge was drained, its calls were gone from the list, and no edge was named as unreachable.

**Cause.** The reader asked only the edges in service.

**Fix.** It asks every edge that has not been forgotten.

**What is left.** Forgetting an edge still loses its part, as losing its disk does. Handing the entries on to another edge was not tried.

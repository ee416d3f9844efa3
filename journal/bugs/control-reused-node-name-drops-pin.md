# Reusing a forgotten node's name lifted a pin

- **Promise:** C26, C27, C38
- **State:** fixed
- **Test:** `PinsTest.noReusedNameTakesADrainedSiteOutOfItsRegion`
- **Cost:** A new node cannot take the name of a pinned site's last node to another site. It cannot put a drained site in another region while another record names that site.

An independent tester of the control plane found it. The pinned site's only node was drained and forgotten, and a node of that name was added on another continent. A drain then copied the pinned database there.

**Cause.** A group names only its site, and a site's region is known only from its nodes' records. The new node's record replaced the last of them.

**Fix.** The sequencer refuses a new node that would change the region of a pinned site. Storing the region in each group would have left the groups of earlier releases unprotected.

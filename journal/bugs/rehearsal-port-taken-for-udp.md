# The rehearsal took a port that was in use for UDP

- **Promise:** None. `flotilla warm` failed.
- **State:** fixed
- **Test:** `FreePortsTest`
- **Cost:** None

The lead met this in a run of CI, on a machine where other clusters were running. The build ended with "the rehearsal failed".

The rehearsal asked the kernel for free TCP ports, but a node also binds its port for UDP, to hear of crashes. `FreePorts` now tries both.
Another program can still take a port in the moment between that try and the node's start. That was not seen.

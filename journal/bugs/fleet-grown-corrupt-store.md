# In a fleet that grew from one host, the first did not heal a corrupt store

- **Promise:** O22, O6
- **State:** fixed
- **Test:** See [disk-corrupt-old-file](disk-corrupt-old-file.md)
- **Cost:** The same

An independent test of the fleet found it. It is the same bug as [disk-corrupt-old-file](disk-corrupt-old-file.md).

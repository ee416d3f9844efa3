# On Kubernetes, a retired signing key went on working

- **Promise:** `token key retire` ends every token that the old key signed
- **State:** fixed
- **Test:** "a signing key that is retired in the admin pod stops working" in `e2e/src/kubernetes/chart.ts`
- **Cost:** The admin pod can read the Secret that has the certificate authority's key.

The outside test of the operator's tools found it. All three steps succeeded in the admin pod, and every edge still took the old key.

**Cause.** The pod's folder is a copy of the Secret, and the command replaced a link in it.

| Option | Verdict |
|---|---|
| Refuse there, and document how to edit the Secret by hand | On paper. It needs the command line outside the cluster, and passes every secret through the operator's shell. |
| Name the keys in Helm's values | On paper. A rollback would then promote or need a key that has been retired. |
| Let the pod change that one Secret | Chosen. The next `helm upgrade` already hands a changed fleet file to the nodes. |

**Elsewhere.** `fleet init`, `apply` and `restore` also write that folder, and are now refused in the pod.

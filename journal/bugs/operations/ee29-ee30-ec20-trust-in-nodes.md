# Every node is trusted, also after it is retired

**Found by** model testers, in the documents: the cluster secret cannot be rotated, credentials are not listed, and links
accept any certificate of the authority, without a host name or a revocation.

**Fixed, as bugs of their own.** A removed or replaced process took its name back
(journal/bugs/controller/nc9-no6-replaced-process-takes-name-back.md). `config check` accepted another host's certificate
(journal/bugs/operations/op23-certificate-of-another-host.md). The authority could not be renewed (journal/bugs/operations/op21-authority-cannot-be-renewed.md).

**Not built.** Rotating the secret, revoking certificates and listing credentials are features.

- A check of host names on links would protect nothing without them. Whoever has a node's key also has the secret, and so can
  sign an admin credential. The check would also stop existing clusters whose certificates name only the admin address.
- Credentials are signed without the cluster, so it cannot list them. A credential's text contains its identifier.
- A plugin is code that the administrator loads into a node, and has that node's rights.

The README's limits state these. They have no test, because no interface exists whose result could be checked.

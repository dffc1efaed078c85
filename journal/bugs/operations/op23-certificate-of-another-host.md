# `config check` accepted another machine's certificate

**Found by** a model tester: the file was "valid", but no command could reach that node.

**Cause.** Only the chain and the key were checked.

**Fix.** `config check` also requires the host of `admin.advertise`. `node run` does not, because the data path checks no names,
and an upgrade must not stop such a node.

**Cost.** None.

**Tests.** `test_listening_beyond_loopback_needs_tls_or_the_waiver`, whose own configuration had this mistake.

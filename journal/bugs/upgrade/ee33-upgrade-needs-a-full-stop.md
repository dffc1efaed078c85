# An upgrade needs a full stop

**Found by** a model tester, in the changelog: the stop took 15 s, and there is no way back.

**Cause.** Nodes of different node protocols refuse each other. 0.3.0 changes that protocol again, because its fixes need log
identities, map lineages and proofs of copies, which an older node would ignore.

**Not changed.** A rolling upgrade would run both protocols, and so keep the old losses possible meanwhile. The changelog says
for each release whether it needs a full stop. The stop loses nothing: taps spool, and the data of every release opens whole.
The tarball carries its own OpenSSL; the Debian package uses the system's, with its updates.

**Tests.** `test_stored_data.py` and `test_open_stream_upgrade.py`.

# The file for browsers held the facility's root, which vouches for any site

**Found by** a model testing TLS from outside (`authority_file_vouches_for_any_site`).

**How it showed.** With `authority` set, `certificates` said that its file vouched for the cluster's hosts. curl accepted an unrelated site with it. A visitor who
imported it trusted the facility everywhere.

**Cause.** The command appended the facility's root, which has no name constraint.

**Fix.** The file holds the cluster's constrained authority alone. The command says that the facility's is needed too, and how to join them for curl.

**Not tried.** Signing the facility's root again under the same constraints. Those apply to every name in a host's certificate, so one more alias would break it.

**Cost.** Where nodes show the facility's certificates, a newly made file is no longer enough for curl, requests or Prometheus. Files that were made earlier work as before.

**Test.** `test_the_file_for_browsers_lends_no_trust_to_the_facilitys_other_sites`.

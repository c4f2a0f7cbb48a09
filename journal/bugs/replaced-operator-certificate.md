# A replaced operator's certificate still worked

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** After `operator.keys.json` was replaced and the token rotated, a copy of the old files took a full backup.

**Cause.** Nodes admitted any certificate with the operator's role.

**Fix.** A replacement gets a name of its own, which `topology.json` holds. Nodes then admit no other operator, close its open connections and log its attempts. `init` refuses a folder whose certificate and topology disagree.

**Test.** `a_replaced_operators_certificate_is_shut_out_also_on_an_open_connection`.

**Cost.** 0.2.0 refuses a topology that names the certificate. A certificate that was replaced under 0.2.0 must be replaced once more.

# Three habits of real buckets

- **Topic:** The archive and history

**Found by** a model that read Kestrel beside the documentation of S3. None had been seen in use, and the fixes were tried only on a mock bucket.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A chain that was down for a week lost its log's last minutes. | The manual advised a lifecycle rule for `log/tail/`, which goes by age alone. | The manual forbids such a rule, and its command runs only if `kestrel status` passes. | `the_manuals_way_to_remove_old_pieces_spares_a_chain_that_is_down` |
| The archive failed once temporary keys expired. | Keys came only from the environment. | They can come from a file, which is read for each request. | `keys_that_are_renewed_in_their_file_are_used_with_no_restart` |
| A bucket with Object Lock refused every put. | It demands a checksum header. | After such a refusal, puts and parts carry one. | `a_bucket_with_object_lock_gets_the_checksums_that_it_demands` |

Always sending the checksum was rejected, since a server that works today might refuse it.

**Cost.** An operator who followed the old advice must remove the rule, and remove old pieces with a scheduled command.

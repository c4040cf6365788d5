# A new lead emptied the log

**Found by** an independent model tester, in the fix for trainers-14. No release has it.

**How it showed.** A callback opened a CSV file with `"w"` in rank 0 as training began. The lead changed, the
new one ran that hook again, and all earlier rows were gone.

**Cause.** A new lead must run such a hook to get the handle, and the hook cannot know that the file is begun.

**Fix.** While the hook runs again, `integrations/begun_files.py` stands in for `open`. A text file that has
contents is not emptied. What the hook writes, such as the header, is dropped, and the handle then appends.

**Options.** Opening it with `"a"` would repeat the header in the middle. Moving the old file aside would
lose nothing, but splits the log.

**What remains.** A binary file is opened as the hook asks, since a stream such as gzip's needs its header.
So is one that native code opens. A first lead that lives on, and later leads again, writes at its old
offset. A full restart empties the log, as it would under torchrun.

**Tests.** `test_a_log_that_rank_0_has_begun_is_not_emptied_by_a_new_lead` and
`test_a_new_lead_goes_on_in_it_through_the_file_that_it_keeps_open`.

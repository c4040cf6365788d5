# A rehearsal did not put back a file that it edited in place

**Found by.** An independent model tester, clients-n10.

**How it showed.** A real log was cut through mode `r+`, or appended to and then replaced. An export was lost if safetensors
was imported after `join`.

**Cause.** Only opens that replace a file were watched, and an append made the file look like the rehearsal's own.

**Fix.** Any open for writing keeps a copy, and so does `os.truncate`. A rehearsal imports safetensors itself. An unchanged
file is left alone.

**Test.** `test_a_file_that_is_edited_in_place_is_put_back`, and clients-n10.

**Costs and limits.** `numpy.memmap` opens whole data sets for editing, so such copies have a budget. It was first 256 MiB a file,
and an independent model tester filled the disk with shards (launch-p3). It is now that in all, and each file may take half of
what is left.

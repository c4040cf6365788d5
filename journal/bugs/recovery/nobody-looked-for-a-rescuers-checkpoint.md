# Nobody looked for the checkpoint of a replica that was asked to save

**Found by.** An independent model tester, as core-t3.

**How it showed.** A survivor was asked to save step 61, and its agent died during the save. The checkpoint was complete, and the full restart loaded nothing.

**Cause.** Other hosts look in the folder while a writer is silent. Only the lowest replica that trains was listed as a writer.

**Fix.** A replica that is asked to save is listed too.

**Test.** `test_the_checkpoint_of_a_replica_that_was_asked_to_save_is_looked_for_too`, seen to fail without the fix, and the case in both its forms.

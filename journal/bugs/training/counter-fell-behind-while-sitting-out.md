# A counter that fell behind while its replica sat out was not checked

**Found by** the developers, as a known issue with no test.

**How it showed.** A script counts its steps in a plain variable, which weighs its loss. A replica
was suspended for a few steps, and its gradients counted with the wrong weight once it was back.

**Cause.** Only a new process ran a witness step.

**Fix.** So does any process that has missed steps, beside its twins, which do not wait for it. It
differs from a new one in three ways. It is not on trial, so it still counts as holding the state if
its twin dies. It keeps its vote if another's gradient is flagged, or a survivor's spike would end
the sound replica. And one that has lost a test is tested as before.

**Not chosen.** A look in a held step would cost no batch, but all would wait two passes for a
replica that has just been too slow.

**Cost.** A replica's gradient counts one step later after it has sat out.

**Still open.** A counter that has no effect yet passes the witness. See also [errors that look like
sound jobs](../../errors-that-look-like-sound-jobs.md).

**Test.** `test_a_counter_that_falls_behind_while_its_replica_sits_out_fails_a_witness` and
`test_a_replica_that_is_back_from_sitting_out_does_not_lose_to_a_survivors_spike`.

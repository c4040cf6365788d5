#!/bin/bash
# Runs one job under coordinators that outlive it, so that quarantine and history persist.
# Their configuration has no [job] table, and every node of the partition has a certificate:
#   firstfault init --coordinators 'mgmt[1-5]' --add-hosts "$(sinfo -h -p gpu -o %N)"
#SBATCH --job-name=train
#SBATCH --nodes=34
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --gpus-per-node=8
# Keep the allocation when a node fails, resume after a requeue, and leave an elastic job ten minutes
# to checkpoint.
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --time=24:00:00
#SBATCH --signal=B:USR1@600
set -euo pipefail
warned=false preempted=false reason='' mark=job-$SLURM_JOB_ID.running
trap 'warned=true' USR1 # at once, since a short job may be warned before it has started
own=$SLURM_JOB_ID # which, for an array's last task, would stand for the whole array
if [[ ${SLURM_ARRAY_JOB_ID:-} == "$own" ]]; then own+=_$SLURM_ARRAY_TASK_ID; fi

export FIRSTFAULT_CONFIG=${FIRSTFAULT_CONFIG:-/etc/firstfault/firstfault.toml}
script=(python train.py)
ranks_per_host=8 tp=8 pp=4 spares=2
elastic=false # true if train.py uses firstfault.torch
standby=0     # with elastic: so many replicas more than a step needs run on the spares
# A restart runs train.py from its top. If it does not resume, it would write over its checkpoints.
restarts=0 # 3 is a good number for one that does
if $elastic; then restarts=3; fi
export FIRSTFAULT_SIGTERM_GRACE_S=10 # an elastic rank waits so long to be asked for a checkpoint
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
placed=$((${#nodes[@]} - spares))

cat >"job-$SLURM_JOB_ID.toml" <<TOML
[job]
name = "slurm-$SLURM_JOB_ID"
tp = $tp
pp = $pp
ranks_per_host = $ranks_per_host
dp = $((placed * ranks_per_host / tp / pp))
hosts = "${nodes[*]:0:placed}"
spares = "${nodes[*]:placed}"
elastic = $elastic
standby = $standby

[timing]
step_s = 10
resync_s = 120

[policy]
max_full_restarts = $restarts
TOML

say() { # one field of the status. It is empty if no coordinator answers
  { firstfault status --json || true; } |
    python3 -c 'import json, sys; print(json.loads(sys.stdin.read() or "{}").get(sys.argv[1], ""))' "$1"
}
look() { # the coordinators' job and its condition. Both are empty unless a majority confirms them
  local status pattern='"job":"([^"]*)","condition":"([a-z]*)"'
  status=$(firstfault status --json --patience 5 2>&1 || true) job='' condition=''
  if grep -q '^Warning: no majority confirmed' <<<"$status"; then return; fi
  if [[ $status =~ $pattern ]]; then job=${BASH_REMATCH[1]} condition=${BASH_REMATCH[2]}; fi
}
runs() { # whether that job is this one, and has not ended
  look
  [[ $job == "slurm-$SLURM_JOB_ID" && $condition != ended ]]
}
record() { # Slurm's, of a job. The id of an array's last task also shows the others
  scontrol --all --oneliner show job "$1" 2>&1 | sed "/^JobId=/{/^JobId=$1 /!d}"
}
is_superseded() { # Slurm requeued the job while this node was cut off. The new run has the same id
  [[ $(record "$SLURM_JOB_ID") =~ JobState=RUNNING.*[[:space:]]Restarts=([0-9]+) ]] &&
    ((BASH_REMATCH[1] > ${SLURM_RESTART_COUNT:-0}))
}
unmark() { $preempted || is_superseded || rm -f "$mark"; }
stop_now() { # as failed, if it was given up
  if runs && ! is_superseded; then firstfault stop --now --yes --wait 0 ${reason:+"--failed=$reason"} || true; fi
}
is_preempted() { # in a grace time, Slurm has ended the steps, and has yet to end this script
  local shown
  shown=$(SLURM_TIME_FORMAT=%s record "$SLURM_JOB_ID") &&
    [[ $shown =~ StartTime=([0-9]+).*[[:space:]]PreemptTime=([0-9]+) ]] &&
    ((BASH_REMATCH[2] >= BASH_REMATCH[1]))
}
await_preemption() { # a script that exits by itself is not requeued
  if is_preempted; then
    echo "firstfault: the job is preempted; waiting for Slurm to end it" >&2
    preempted=true
    stop_now
    while is_preempted; do sleep 2; done
  fi
}
give_up() {
  await_preemption
  reason=$1
  unmark
  echo "firstfault: giving up: $1" >&2
  exit 1
}
is_over() { # whether Slurm says so of this id. A job that it does not show may only be hidden
  local shown ended='BOOT_FAIL|CANCELLED|COMPLETED|DEADLINE|FAILED|NODE_FAIL|OUT_OF_MEMORY|PREEMPTED|REVOKED|TIMEOUT'
  local queued='PENDING|REQUEUED|REQUEUE_FED|REQUEUE_HOLD|RESV_DEL_HOLD|SPECIAL_EXIT'
  if shown=$(record "$1"); then
    [[ $shown =~ JobState=($ended|$queued) ]]
  else
    [[ $shown == *"Invalid job id"* ]] && shown=$(scontrol show config) &&
      ! grep -Eq '^PrivateData.*(jobs|partitions)' <<<"$shown"
  fi
}

# An allocation that lost its nodes could not stop its job. That job is this one's earlier run, or
# one that Slurm has ended. Any other is left alone.
make_way() {
  for _ in {1..60}; do
    look
    if [[ $condition ]]; then break; fi
    sleep 2
  done
  if [[ ! $condition ]]; then give_up "no majority of the coordinators answers"; fi
  if [[ $condition == @(waiting|ended) ]]; then return; fi
  local last=$job
  if [[ $last != "slurm-$SLURM_JOB_ID" ]] && ! { [[ $last == slurm-* ]] && is_over "${last#slurm-}"; }; then
    give_up "the coordinators are running $last. If that job is over, run \`firstfault stop --now\`"
  fi
  if [[ $reason ]]; then stop_now; fi
  look
  if [[ $job == "$last" && $condition != ended ]]; then firstfault stop --now --yes; fi
}

# A start is refused until enough sound hosts have been heard, and the agents are still starting.
begin() {
  local refusal
  for _ in {1..90}; do
    if refusal=$(firstfault start "job-$SLURM_JOB_ID.toml" --wait 0 2>&1) || runs; then
      echo "$refusal"
      return
    fi
    if [[ $condition != @(|waiting|ended) ]] || ! kill -0 "$agents" 2>/dev/null; then break; fi
    sleep 2
  done
  give_up "$refusal"
}

# A held job has no rank that can make progress, and may not be restarted. One look could catch a
# spare that is a moment from ready, so it takes three in a row. "$@" runs between looks.
await_the_end() {
  local held=0
  while runs || [[ ! $job ]]; do
    if [[ $condition == held ]]; then held=$((held + 1)); else held=0; fi
    if ((held == 3)); then return 1; fi
    "$@"
    sleep 10
  done
}
look_after() { # the stop is asked for until it shows, since no coordinator may answer at first
  kill -0 "$agents" 2>/dev/null || give_up "srun has ended, and every agent with it"
  if $warned && $elastic && [[ $job && $condition != stopping ]]; then firstfault stop --yes --wait 0 || true; fi
}
failure() { # how this job ended, unless it finished. The next may have begun by now
  { firstfault history --json --last 10000 || true; } | python3 -c '
import json, sys
rows = json.loads(sys.stdin.read() or "[]")
if len(rows) == 10000:  # a long job began before these
    rows.insert(0, {"kind": "begin", "text": sys.argv[1] + " begins"})
rows = [row for row in rows if row["kind"] in ("begin", "end")] + [{"text": "how the job ended is not known"}]
ends = [end["text"] for begin, end in zip(rows, rows[1:]) if begin["text"].startswith(sys.argv[1] + " begins")]
how = ends[-1] if ends else "how the job ended is not known"
print("" if how.startswith("the job ended (finished)") else how)' "slurm-$SLURM_JOB_ID"
}

# Slurm's warning of the time limit goes to this script's node alone, which may have been lost.
# shellcheck disable=SC2317
save_in_time() {
  local ends head others
  read -r ends head others < <(SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$own" --format='%e %B %N') || true
  if $elastic && [[ $ends =~ ^[0-9]+$ && $others ]] && ((ends - $(date +%s) <= 600)) &&
    ! scontrol show hostnames "$others" | grep -qx "$head" && runs; then
    firstfault stop --yes --wait 0 || true
  fi
}

# If this script's node is set down while it runs, Slurm kills the script and ends the allocation.
# shellcheck disable=SC2317
is_set_down() {
  [[ $(record "$SLURM_JOB_ID") =~ [[:space:]]ExitCode=0:9.*BatchHost=([^[:space:]]+) &&
    $(scontrol show node "${BASH_REMATCH[1]}") == *State=DOWN* ]]
}
# shellcheck disable=SC2317
save_and_requeue() { # within Slurm's KillWait, of which the requeue needs a little
  local wait=30
  if [[ $(scontrol show config) =~ KillWait\ +=\ ([0-9]+) ]]; then wait=${BASH_REMATCH[1]}; fi
  if runs; then
    { $elastic && firstfault stop --yes --wait $((wait * 2 / 3)); } ||
      firstfault stop --yes --wait 0 --failed="Slurm ended the allocation, whose first node was set down"
  elif [[ $job && $(say headline) != *"(terminated)"* ]]; then
    return
  fi
  if ((restarts)); then scontrol requeue "$own"; fi
}

export REQUEUED="Slurm requeued the job before its script had ended, and restarts is 0"

# With this script's node lost, nobody else records a cancellation or the time limit.
# shellcheck disable=SC2317
stop_if_headless() {
  local shown
  shown=$(record "$SLURM_JOB_ID")
  [[ $shown =~ JobState=(COMPLETING|CANCELLED|TIMEOUT).*BatchHost=([^[:space:]]+) &&
    $(scontrol show node "${BASH_REMATCH[2]}") == *State=DOWN* ]] || return 0
  # A job that Slurm requeues is completing too, and nobody has asked for that end.
  if [[ $shown =~ [[:space:]]Restarts=([0-9]+) ]] && ((BASH_REMATCH[1] > ${SLURM_RESTART_COUNT:-0} && !restarts)); then
    reason=$REQUEUED
  fi
  stop_now
}

# It leaves this script 30 s to do so itself. A hold may have ended by then.
# shellcheck disable=SC2317
free_the_nodes() {
  until runs; do sleep 1; done
  while true; do
    await_the_end save_in_time
    sleep 30 || return # Slurm may kill it first at a normal end, which must not cancel the job
    if ! runs || [[ $condition == held ]]; then break; fi
  done
  is_preempted || scancel "$own"
}

# Slurm kills a node's ranks when its task ends. So the task outlives an agent that crashes, and
# after SIGTERM it waits for the ranks, which may be saving, until Slurm's KillWait is over.
# shellcheck disable=SC2317
task() {
  # The job trains on if this script's node is lost. Two others then give up the allocation.
  if ((SLURM_NODEID == 1 || SLURM_NODEID == 2)); then
    free_the_nodes &
    local deputy=$!
  fi
  has_ranks() { grep -qsxz "FIRSTFAULT_SLURM_TASK=$$" /proc/[0-9]*/environ; }
  trap ending=1 TERM
  local failures=0
  until [[ ${ending:-} ]]; do
    SECONDS=0
    FIRSTFAULT_SLURM_TASK=$$ firstfault agent --host "$SLURMD_NODENAME" -- "$@" || sleep 1
    if ((SECONDS > 30)) || has_ranks; then failures=0; elif ((++failures == 10)); then
      echo "firstfault: the agent of $SLURMD_NODENAME cannot start" >&2
      kill ${deputy:+"$deputy"} 2>/dev/null
      return 1
    fi
  done
  if { $elastic || [[ ${deputy:-} ]]; } && is_set_down; then
    if $elastic; then # the same signal has ended the agent, and a save needs it
      FIRSTFAULT_SLURM_TASK=$$ firstfault agent --host "$SLURMD_NODENAME" -- "$@" &
    fi
    if [[ ${deputy:-} ]]; then save_and_requeue; elif $elastic; then await_the_end true; fi
    if $elastic; then kill $!; fi
  elif [[ ${deputy:-} ]]; then
    stop_if_headless
  fi
  while has_ranks; do sleep 0.2; done
}

# A run that Slurm ends, as for a preemption or a reboot, leaves its mark behind.
if ((${SLURM_RESTART_COUNT:-0} && !restarts)) && [[ -e $mark ]]; then
  reason=$REQUEUED
fi
make_way
if [[ $reason ]]; then give_up "$reason"; fi
export elastic restarts own
export -f say look runs record is_superseded stop_now is_preempted await_the_end save_in_time \
  is_set_down save_and_requeue stop_if_headless free_the_nodes task
srun --ntasks-per-node=1 --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 \
  bash -c 'task "$@"' task "${script[@]}" &
agents=$!

finish() { # after scancel too. A job that is left running would have its hosts blamed for silence
  stop_now
  kill "$agents" 2>/dev/null || true
}
trap finish EXIT

touch "$mark"
sync "$mark" .
begin
await_the_end look_after || give_up "$(say held)"
for _ in {1..30}; do # a coordinator that lags may lack the end
  how=$(failure)
  if [[ $how != "how the job ended is not known" ]]; then break; fi
  sleep 2
done
if [[ $how == "the job ended (stopped)"* && $how != *": "* ]]; then await_preemption; elif [[ $how ]]; then give_up "$how"; fi
unmark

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

export FIRSTFAULT_CONFIG=${FIRSTFAULT_CONFIG:-/etc/firstfault/firstfault.toml}
script=(python train.py)
ranks_per_host=8 tp=8 pp=4 spares=2
elastic=false # true if train.py uses firstfault.torch
# A restart runs train.py from its top. If it does not resume, it would write over its checkpoints.
restarts=0 # 3 is a good number for one that does
if $elastic; then restarts=3; fi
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

[timing]
step_s = 10
resync_s = 120

[policy]
max_full_restarts = $restarts
TOML

say() { # one field of the status
  { firstfault status --json || true; } |
    python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"
}
is() { # whether the coordinators' job is this one, in a condition that starts so
  [[ $(firstfault status --json || true) == *'"job":"slurm-'$SLURM_JOB_ID'","condition":"'$1* ]]
}
give_up() {
  echo "firstfault: giving up: $(say "$1")" >&2
  exit 1
}

# An allocation that lost the node of this script could not stop its job. That job is this one's
# earlier run, or one that Slurm no longer runs.
last=$(say job)
if [[ $last == slurm-* && $(say condition) != ended ]]; then
  running=$(squeue --noheader --states=running --format=%A)
  if [[ $last == "slurm-$SLURM_JOB_ID" ]] || ! grep -qx "${last#slurm-}" <<<"$running"; then
    firstfault stop --now --yes
  fi
fi

# A held job has no rank that can make progress, and may not be restarted. One look could catch a
# spare that is a moment from ready, so it takes three in a row.
await_the_end() {
  local held=0
  until is ended; do
    if is held; then held=$((held + 1)); else held=0; fi
    if ((held == 3)); then return 1; fi
    if [[ ${agents:-} ]] && ! kill -0 "$agents" 2>/dev/null; then
      echo "firstfault: giving up: srun has ended, and every agent with it" >&2
      exit 1
    fi
    sleep 10
  done
}

# Slurm kills a node's ranks when its task ends. So the task outlives an agent that crashes, and
# after SIGTERM it waits for the ranks, which may be saving, until Slurm's KillWait is over.
# shellcheck disable=SC2317
task() {
  # The job trains on if this script's node is lost. Two others then give up the allocation.
  if ((SLURM_NODEID == 1 || SLURM_NODEID == 2)); then
    # Slurm may kill the sleep first at a normal end, which must not cancel a job that finished.
    { until is "" && ! is ended; do sleep 1; done; await_the_end; sleep 30 && scancel "$SLURM_JOB_ID"; } &
  fi
  trap ending=1 TERM
  until [[ ${ending:-} ]]; do
    FIRSTFAULT_SLURM_TASK=$$ firstfault agent --host "$SLURMD_NODENAME" -- "$@" || sleep 1
  done
  while grep -qsxz "FIRSTFAULT_SLURM_TASK=$$" /proc/[0-9]*/environ; do sleep 0.2; done
}
export -f is await_the_end task
srun --ntasks-per-node=1 --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 \
  bash -c 'task "$@"' task "${script[@]}" &
agents=$!

finish() { # after scancel too. A job that is left running would have its hosts blamed for silence
  if is "" && ! is ended; then firstfault stop --now --yes --wait 0 || true; fi
  kill "$agents"
}
trap finish EXIT
trap 'if $elastic; then firstfault stop --yes --wait 540 || true; fi' USR1

firstfault start "job-$SLURM_JOB_ID.toml" --wait 0
await_the_end || give_up held
case $(say headline) in "The job has ended (failed)"* | "The job has ended (terminated)"*) give_up headline ;; esac

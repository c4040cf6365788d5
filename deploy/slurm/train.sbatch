#!/bin/bash
# Runs one job under coordinators that outlive it, so that quarantine and history persist.
# Their configuration has no [job] table, and every node of the partition has a certificate:
#   firstfault init --coordinators 'mgmt[1-5]' --add-hosts "$(sinfo -h -p gpu -o %N)"
#SBATCH --job-name=train
#SBATCH --nodes=34
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --gpus-per-node=8
# Keep the allocation when a node fails, and leave an elastic job ten minutes to checkpoint.
#SBATCH --no-kill
#SBATCH --time=24:00:00
#SBATCH --signal=B:USR1@600
set -euo pipefail

export FIRSTFAULT_CONFIG=${FIRSTFAULT_CONFIG:-/etc/firstfault/firstfault.toml}
tp=8 pp=4 spares=2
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
dp = $((placed * 8 / tp / pp))
hosts = "${nodes[*]:0:placed}"
spares = "${nodes[*]:placed}"
elastic = $elastic

[timing]
step_s = 10
resync_s = 120

[policy]
max_full_restarts = $restarts
TOML

# Slurm kills a node's ranks when its task ends, so the task outlives an agent that crashes.
# shellcheck disable=SC2016
srun --ntasks-per-node=1 --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 \
  sh -c 'until firstfault agent --host "$SLURMD_NODENAME" -- "$@"; do sleep 1; done' agent \
  python train.py &
agents=$!

is() { # whether the coordinators' job is this one, in a condition that starts so
  [[ $(firstfault status --json || true) == *'"job":"slurm-'$SLURM_JOB_ID'","condition":"'$1* ]]
}
say() { # one field of the status
  firstfault status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"
}
give_up() {
  echo "firstfault: giving up: $(say "$1")" >&2
  exit 1
}
finish() { # after scancel too. A job that is left running would have its hosts blamed for silence
  if is "" && ! is ended; then firstfault stop --now --yes --wait 0 || true; fi
  kill "$agents"
}
trap finish EXIT
trap 'if $elastic; then firstfault stop --yes --wait 540 || true; fi' USR1

firstfault start "job-$SLURM_JOB_ID.toml" --wait 0
# A held job has no rank that can make progress, and may not be restarted. One look could catch a
# spare that is a moment from ready, so it takes three in a row.
held=0
until is ended; do
  if is held; then held=$((held + 1)); else held=0; fi
  if ((held == 3)); then give_up held; fi
  sleep 10
done
case $(say headline) in "The job has ended (failed)"* | "The job has ended (terminated)"*) give_up headline ;; esac

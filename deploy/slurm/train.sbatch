#!/bin/bash
# Runs one job under coordinators that outlive it, so that quarantine and history persist.
# Their configuration has no [job] table, and every node of the partition has a certificate:
#   firstfault init --coordinators 'mgmt[1-5]' --add-hosts "$(sinfo -h -p gpu -o %N)"
#SBATCH --job-name=train
#SBATCH --nodes=34
#SBATCH --exclusive
#SBATCH --gpus-per-node=8
# Keep the allocation when a node fails, and leave ten minutes for the last checkpoint.
#SBATCH --no-kill
#SBATCH --signal=B:USR1@600
set -euo pipefail

export FIRSTFAULT_CONFIG=${FIRSTFAULT_CONFIG:-/etc/firstfault/firstfault.toml}
tp=8 pp=4 spares=2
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
elastic = false # true if train.py uses firstfault.torch

[timing]
step_s = 10
collective_timeout_s = 600
resync_s = 120
TOML

srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 \
  firstfault agent -- python train.py &
agents=$!
trap 'kill "$agents"' EXIT
trap 'firstfault stop --yes --wait 540' USR1

firstfault start "job-$SLURM_JOB_ID.toml" --wait 0
until [[ $(firstfault status --json || true) == *'"condition":"ended"'* ]]; do
  sleep 10
done

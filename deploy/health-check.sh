#!/bin/sh
# agent.health_check = ["/etc/firstfault/health-check.sh", "8"], under Slurm or Kubernetes.
# The agent runs it while its host has no ranks. Only a host that exits with 0 is given a place.
set -e
[ "$(nvidia-smi --list-gpus | wc -l)" -eq "$1" ]
exec dcgmi diag --run 1

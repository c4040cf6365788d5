#!/bin/sh
# hooks.drain = ["/etc/firstfault/drain.sh"]. It gets HOST and ID; draining twice is harmless.
# Slurm lets only root, its SlurmUser or an administrator drain a node. For the coordinators' user:
#   sacctmgr modify user firstfault set adminlevel=admin
exec scontrol update "nodename=$1" state=drain "reason=firstfault $2"

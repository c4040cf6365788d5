#!/bin/sh
# hooks.drain = ["/etc/firstfault/drain.sh"]. It gets HOST and ID; cordoning twice is harmless.
set -e
kubectl cordon "$1"
kubectl annotate --overwrite node "$1" "firstfault/drained=$2"

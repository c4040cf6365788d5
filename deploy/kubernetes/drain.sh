#!/bin/sh
# hooks.drain = ["sh", "/etc/firstfault/drain.sh"], since a ConfigMap's files are not executable.
# It gets HOST and ID; cordoning twice is harmless.
set -e
kubectl cordon "$1"
kubectl annotate --overwrite node "$1" "firstfault/drained=$2"

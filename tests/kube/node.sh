#!/bin/sh
# node.sh FOLDER NAME NUMBER: the first process of a node's own namespaces (see cluster.py).
set -e
cd "$1/$2"
hostname "$2"
ip link set lo up
until ip link set eth0 up 2>/dev/null; do sleep 0.1; done
ip address add "192.0.2.$((16 + $3))/24" dev eth0
ip route add 198.18.0.0/16 via 192.0.2.1
mount --make-rshared /
mount -t tmpfs run /run
export TMPDIR=/run
mkdir -p lib log
mount --bind lib /var/lib
mount --bind log /var/log
containerd --config containerd.toml >containerd.log 2>&1 &
until ctr --namespace k8s.io images import ../image.tar; do sleep 0.5; done
kubelet --config ../kubelet.json --kubeconfig ../kubeconfig --node-ip "192.0.2.$((16 + $3))" &
wait

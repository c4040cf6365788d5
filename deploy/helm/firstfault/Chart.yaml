apiVersion: v2
name: firstfault
description: A training job that swaps only the replica whose host broke
version: 0.4.0
appVersion: "0.4.0"
kubeVersion: ">=1.33.0-0"

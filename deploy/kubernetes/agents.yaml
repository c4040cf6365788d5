# One agent on each training node, in the training image, since it starts the ranks. Ranks end with
# their container, so a shell keeps that running, and starts an agent again if it ends.
# Each node has /etc/firstfault: the configuration, ca.pem, probe.key and its own certificate.
# The image has a user `training`, who runs the ranks. The last two files are root's alone.
# Leave [hooks] out of the nodes' copy: only coordinators need it, and ranks can read that file.
# An unchanged script is held after a fault. Only if it resumes, set policy.max_full_restarts.
# Set agent.data = "/var/lib/firstfault-agent".
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: firstfault-agent, namespace: training}
spec:
  selector: {matchLabels: {app: firstfault-agent}}
  updateStrategy: {type: OnDelete} # evict a host, then delete its pod
  template:
    metadata: {labels: {app: firstfault-agent}}
    spec:
      nodeSelector: {firstfault/pool: training}
      tolerations: [{key: nvidia.com/gpu, operator: Exists}]
      hostNetwork: true
      hostPID: true # so that process ids in the kernel log are the agent's
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      containers:
        - name: agent
          image: registry.example/training:1.0 # pinned, so that a spare runs the same code
          command:
            - sh
            - -c
            - |
              trap 'kill "$agent"; wait "$agent"; exit' TERM
              while :; do
                firstfault agent --config /etc/firstfault/firstfault.toml --host "$NODE" \
                  --user training &
                agent=$!
                wait "$agent"
                sleep 1
              done
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext: {privileged: true, runAsUser: 0} # for /dev/kmsg, and for --user
          resources: {limits: {nvidia.com/gpu: 8}}
          volumeMounts:
            - {name: config, mountPath: /etc/firstfault, readOnly: true}
            - {name: data, mountPath: /var/lib/firstfault-agent}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - {name: config, hostPath: {path: /etc/firstfault}}
        - {name: data, hostPath: {path: /var/lib/firstfault-agent, type: DirectoryOrCreate}}
        - {name: shm, emptyDir: {medium: Memory}}

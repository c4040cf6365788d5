# firstfault init --coordinators 'firstfault-[0-4].firstfault.training.svc' ...
# The ConfigMap holds drain.sh. The Secret holds firstfault.toml, whose webhook is a secret, with
# each `data` under /var/lib/firstfault. It also holds ca.pem, the coordinators' certificates and
# the tokens, and never ca.key.
apiVersion: v1
kind: Service
metadata: {name: firstfault, namespace: training}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until they have found each other
  selector: {app: firstfault-coordinator}
  ports: [{name: api, port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: firstfault, namespace: training}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: firstfault-coordinator}}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: firstfault, namespace: training}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole # for drain.sh
metadata: {name: firstfault-drain}
rules: [{apiGroups: [""], resources: [nodes], verbs: [get, patch]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: firstfault-drain}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: firstfault-drain}
subjects: [{kind: ServiceAccount, name: firstfault, namespace: training}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: firstfault, namespace: training}
spec:
  serviceName: firstfault
  replicas: 5
  podManagementPolicy: Parallel # a first start needs all of them
  selector: {matchLabels: {app: firstfault-coordinator}}
  template:
    metadata: {labels: {app: firstfault-coordinator}}
    spec:
      serviceAccountName: firstfault
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch # a chown at each start would make the data look copied
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: firstfault-coordinator}}
      containers:
        - name: coordinator
          image: registry.example/firstfault:0.4.0 # with kubectl, for drain.sh
          command: [firstfault, coordinator, --config, /etc/firstfault/firstfault.toml, --name, c$(INDEX)]
          env:
            - name: INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          readinessProbe: # holds a rolling update until this one is repaired
            httpGet: {path: /healthz, port: 7401, scheme: HTTPS}
            periodSeconds: 2
          resources: {requests: {cpu: "4", memory: 2Gi}}
          volumeMounts:
            - {name: config, mountPath: /etc/firstfault, readOnly: true}
            - {name: data, mountPath: /var/lib/firstfault}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: firstfault}
              - secret:
                  name: firstfault
                  items:
                    - {key: firstfault.toml, path: firstfault.toml}
                    - {key: ca.pem, path: credentials/ca.pem}
                    - {key: c0.pem, path: credentials/coordinator/c0.pem}
                    - {key: c1.pem, path: credentials/coordinator/c1.pem}
                    - {key: c2.pem, path: credentials/coordinator/c2.pem}
                    - {key: c3.pem, path: credentials/coordinator/c3.pem}
                    - {key: c4.pem, path: credentials/coordinator/c4.pem}
                    - {key: reader.token, path: credentials/tokens/reader.token}
                    - {key: monitor.token, path: credentials/tokens/monitor.token}
                    - {key: job.token, path: credentials/tokens/job.token}
                    - {key: operator.token, path: credentials/tokens/operator.token}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 160Gi}}}

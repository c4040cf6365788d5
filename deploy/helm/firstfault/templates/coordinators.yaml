{{- $labels := include "firstfault.labels" (list . "coordinator") }}
{{- $own := .Values.coordinators }}
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-coordinators, labels: {{ $labels }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until they have found each other
  selector: {{ $labels }}
  ports: [{name: api, port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Release.Name }}-coordinators}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .Release.Name }}-coordinator, labels: {{ $labels }}}
spec:
  serviceName: {{ .Release.Name }}-coordinators
  replicas: {{ $own.count }}
  podManagementPolicy: Parallel # a first start needs all of them
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {firstfault/settings: {{ pick $own "retention" "hooks" | toJson | sha256sum | quote }}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext: {{ include "firstfault.podSecurity" . }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      {{- if $own.oneEachNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      {{- end }}
      containers:
        - name: coordinator
          image: {{ required "image is required: build it from the Dockerfile" .Values.image | quote }}
          command: [firstfault, coordinator, --config, /etc/firstfault/firstfault.toml, --name, c$(INDEX)]
          env:
            - name: INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          readinessProbe: # holds a rolling update until this one is repaired
            httpGet: {path: /healthz, port: 7401, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson $own.resources }}
          securityContext: {{ include "firstfault.security" . }}
          volumeMounts:
            - {name: settings, mountPath: /etc/firstfault}
            - {name: credentials, mountPath: /run/firstfault/credentials}
            - {name: data, mountPath: /var/lib/firstfault}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: settings, secret: {secretName: {{ .Release.Name }}-coordinator-settings, defaultMode: 0440}}
        - name: credentials
          secret: # the pod waits until these are there
            secretName: {{ .Release.Name }}-coordinators
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              {{- range until (int $own.count) }}
              - {key: coordinator_c{{ . }}.pem, path: coordinator/c{{ . }}.pem}
              {{- end }}
              {{- range list "reader" "monitor" "job" "operator" }}
              - {key: tokens_{{ . }}.token, path: tokens/{{ . }}.token}
              {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
        # This template cannot be changed, so neither can the count, which the ledger holds.
        annotations:
          firstfault/coordinators: "{{ $own.count }}"
          firstfault/storage: {{ print $own.storage " " $own.storageClassName | quote }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $own.storage }}}}

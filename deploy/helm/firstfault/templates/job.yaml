{{- $labels := include "firstfault.labels" (list . "job") }}
{{- $job := .Values.job }}
{{- $resources := deepCopy $job.resources }}
{{- with $job.gpuResource }}
{{- $resources = merge $resources (dict "limits" (dict . $job.spec.ranks_per_host)) }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "firstfault.jobName" . }}
  labels: {{ merge (fromJson $labels) $job.labels | toJson }}
spec:
  completionMode: Indexed # an index is no rank: the coordinators give each host its place
  completions: {{ include "firstfault.pods" . }}
  parallelism: {{ include "firstfault.pods" . }}
  # With one count for the whole Job, every pod after its seventh loss would come ten minutes late.
  backoffLimitPerIndex: 1000000
  podReplacementPolicy: TerminatingOrFailed # so a deleted pod's work can move to its replacement
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        kubectl.kubernetes.io/default-container: train
        # See refusals.yaml.
        firstfault/settings: {{ include "firstfault.fixedInARun" . | quote }}
        {{- with $job.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      restartPolicy: Never
      terminationGracePeriodSeconds: {{ int $job.graceSeconds }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      {{- if $job.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      {{- range $key := list "nodeSelector" "tolerations" "priorityClassName" "runtimeClassName" "serviceAccountName" }}
      {{- with get $job $key }}
      {{ $key }}: {{ toJson . }}
      {{- end }}
      {{- end }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext: {{ toJson $job.podSecurityContext }}
      affinity:
        nodeAffinity: {{ toJson $job.nodeAffinity }}
        podAntiAffinity: # a host is a node
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      initContainers:
        {{- if $job.kernelLog }}
        - name: kernel-log
          restartPolicy: Always
          image: {{ quote .Values.image }}
          command: [python3, -P, -m, firstfault.integrations.kubernetes, kernel-log]
          env:
            {{- include "firstfault.env" . | nindent 12 }}
          securityContext: {privileged: true, runAsNonRoot: false, runAsUser: 0, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: firstfault-settings, mountPath: /etc/firstfault}
            - {name: firstfault-kernel, mountPath: /var/log/firstfault}
        {{- end }}
        # As a sidecar, it restarts in its pod after an OOM kill, and is signalled last.
        - name: train
          restartPolicy: Always
          image: {{ required "job.image is required: it is yours, with firstfault installed" $job.image | quote }}
          command: [python3, -P, -m, firstfault.integrations.kubernetes, train]
          env:
            {{- include "firstfault.env" . | nindent 12 }}
            - {name: LOGNAME, value: firstfault} # PyTorch needs a name for its user
            {{- range $job.env }}
            {{- /* Root must load no code from a folder that ranks can write, so only they get these. */}}
            {{- $findsCode := has .name (list "HOME" "LD_LIBRARY_PATH" "LD_PRELOAD" "PYTHONPATH" "PYTHONPYCACHEPREFIX" "PYTHONUSERBASE") }}
            {{- $prefix := ternary "FIRSTFAULT_RANKS_" "" (and $job.protectKeys $findsCode) }}
            - {{ set (deepCopy .) "name" (print $prefix .name) | toJson }}
            {{- end }}
          readinessProbe: {httpGet: {port: 7411}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 2}
          resources: {{ toJson $resources }}
          {{- /* To start the ranks as another user, share files with them, and end them. */}}
          {{- $capabilities := list "SETUID" "SETGID" "CHOWN" "FSETID" "DAC_OVERRIDE" "FOWNER" "KILL" }}
          securityContext: {{ include "firstfault.withKeys" (list . $job.securityContext $capabilities) }}
          volumeMounts:
            - {name: firstfault-settings, mountPath: /etc/firstfault}
            - {name: firstfault-run, mountPath: /run/firstfault}
            - {name: firstfault-data, mountPath: /var/lib/firstfault}
            - {name: firstfault-shm, mountPath: /dev/shm}
            {{- if $job.kernelLog }}
            - {name: firstfault-kernel, mountPath: /var/log/firstfault, readOnly: true}
            {{- end }}
            {{- if $job.sharedClaim }}
            - {name: firstfault-shared, mountPath: /shared}
            {{- end }}
            {{- with $job.volumeMounts }}{{ toYaml . | nindent 12 }}{{ end }}
      containers:
        - name: membership
          image: {{ quote $job.image }}
          command: [python3, -P, -m, firstfault.integrations.kubernetes, membership]
          env:
            {{- include "firstfault.env" . | nindent 12 }}
          resources: {requests: {cpu: 500m, memory: 256Mi}, limits: {cpu: 500m, memory: 256Mi}}
          securityContext: {{ include "firstfault.withKeys" (list . (include "firstfault.security" . | fromYaml) list) }}
          volumeMounts:
            - {name: firstfault-identity, mountPath: /etc/firstfault}
            - {name: firstfault-run, mountPath: /run/firstfault}
      volumes:
        - {name: firstfault-settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: firstfault-run, emptyDir: {medium: Memory}}
        - {name: firstfault-shm, emptyDir: {medium: Memory}}
        - {name: firstfault-data, emptyDir: {}}
        - name: firstfault-identity
          projected:
            sources:
              - configMap: {name: {{ .Release.Name }}-settings}
              - secret: {name: {{ .Release.Name }}-trust, items: [{key: ca.pem, path: ca.pem}]}
              - serviceAccountToken: {audience: firstfault, path: token}
        {{- if $job.kernelLog }}
        - {name: firstfault-kernel, emptyDir: {}}
        {{- end }}
        {{- with $job.sharedClaim }}
        - {name: firstfault-shared, persistentVolumeClaim: {claimName: {{ quote . }}}}
        {{- end }}
        {{- with $job.volumes }}{{ toYaml . | nindent 8 }}{{ end }}

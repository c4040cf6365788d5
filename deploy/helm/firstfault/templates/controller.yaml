{{- $labels := include "firstfault.labels" (list . "controller") }}
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-controller, labels: {{ $labels }}}
spec:
  clusterIP: None
  selector: {{ $labels }}
  ports: [{name: enrolment, port: 7410}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-controller, labels: {{ $labels }}}
spec:
  strategy: {type: Recreate}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        firstfault/settings: {{ include (print .Template.BasePath "/settings.yaml") . | sha256sum | quote }}
    spec:
      serviceAccountName: {{ .Release.Name }}-controller
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      securityContext: {{ include "firstfault.podSecurity" . }}
      nodeSelector: {{ toJson .Values.coordinators.nodeSelector }}
      tolerations: # it has no disk, so it need not wait five minutes for a dead node
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 20}
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 20}
        {{- with .Values.coordinators.tolerations }}{{ toYaml . | nindent 8 }}{{ end }}
      containers:
        - name: controller
          image: {{ quote .Values.image }}
          command: [python3, -P, -m, firstfault.integrations.kubernetes, controller]
          env:
            {{- include "firstfault.env" . | nindent 12 }}
          readinessProbe: {tcpSocket: {port: 7410}, periodSeconds: 2}
          resources: {{ toJson .Values.controller.resources }}
          securityContext: {{ include "firstfault.security" . }}
          volumeMounts:
            - {name: settings, mountPath: /etc/firstfault}
            - {name: run, mountPath: /run/firstfault}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-settings}}
        - {name: run, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}

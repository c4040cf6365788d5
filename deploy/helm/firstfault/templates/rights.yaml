{{- $account := print .Release.Name "-controller" }}
{{- $global := printf "firstfault.%s.%s" .Release.Namespace .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $account }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $global }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [list, watch, patch]}
  - {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $global }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $global }}}
subjects: [{kind: ServiceAccount, name: {{ $account }}, namespace: {{ quote .Release.Namespace }}}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $account }}}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, delete]}
  - {apiGroups: [batch], resources: [jobs], verbs: [list, watch]}
  - apiGroups: [batch]
    resources: [jobs]
    resourceNames: [{{ include "firstfault.jobName" . }}]
    verbs: [patch]
  - apiGroups: [""]
    resources: [secrets]
    resourceNames: [{{ .Release.Name }}-authority, {{ .Release.Name }}-coordinators, {{ .Release.Name }}-trust]
    verbs: [get, patch]
  - apiGroups: [discovery.k8s.io]
    resources: [endpointslices]
    resourceNames:
      {{- range until (include "firstfault.slices" . | int) }}
      - {{ $.Release.Name }}-hosts-{{ . }}
      {{- end }}
    verbs: [patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $account }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $account }}}
subjects: [{kind: ServiceAccount, name: {{ $account }}, namespace: {{ quote .Release.Namespace }}}]
---
# A role cannot name a field or a label, so this narrows `patch nodes` and `delete pods`.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: {{ $global }}}
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [nodes]}
      - {apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}
  matchConditions:
    - name: controller
      expression: request.userInfo.username == 'system:serviceaccount:{{ .Release.Namespace }}:{{ $account }}'
  variables:
    - {name: new, expression: dyn(object)}
    - {name: old, expression: dyn(oldObject)}
    - name: parts # each as it will be, as it was, and its keys that may differ
      expression: >-
        [[variables.new.?spec.orValue({}), variables.old.?spec.orValue({}), dyn(['unschedulable'])],
         [variables.new.metadata, variables.old.metadata, dyn(['annotations', 'managedFields'])],
         [variables.new.metadata.?annotations.orValue({}), variables.old.metadata.?annotations.orValue({}),
          dyn(['firstfault/cordoned-by', 'firstfault/cordoned-for'])]]
  validations:
    - message: firstfault may only cordon and uncordon a node
      expression: >-
        request.operation == 'DELETE' || variables.parts.all(p,
          p[0].all(k, k in p[2] || (k in p[1] && p[0][k] == p[1][k])) && p[1].all(k, k in p[2] || k in p[0]))
    - message: firstfault may only delete its own job's pods
      expression: >-
        request.operation == 'UPDATE' ||
        (variables.old.metadata.?labels[?'app.kubernetes.io/instance'].orValue('') == '{{ .Release.Name }}' &&
         variables.old.metadata.?labels[?'app.kubernetes.io/component'].orValue('') == 'job')
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ $global }}}
spec: {policyName: {{ $global }}, validationActions: [Deny]}

# An idle pod for `kubectl exec`, with the command line, the admin token and the way to the backup.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "flotilla.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "flotilla.labels" . | nindent 6 }}
      app.kubernetes.io/component: admin
  template:
    metadata:
      labels: {{- include "flotilla.labels" . | nindent 8 }}
        app.kubernetes.io/component: admin
    spec:
      {{- include "flotilla.pod" . | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}
      automountServiceAccountToken: true
      terminationGracePeriodSeconds: 1
      nodeSelector: {{ toJson .Values.nodeSelector }}
      containers:
        - name: admin
          {{- include "flotilla.container" . | nindent 10 }}
          command: [bash, -c, "mkdir -p /tmp/fleet && ln -sf /etc/flotilla/* /tmp/fleet && exec sleep infinity"]
          env: {{- include "flotilla.operatorEnv" . | nindent 12 }}
            - {name: FLOTILLA_FLEET_SECRET, value: {{ .Release.Name }}-fleet}
          volumeMounts:
            - {name: fleet, mountPath: /etc/flotilla, readOnly: true}
            {{- include "flotilla.operatorMounts" $ | nindent 12 }}
      volumes:
        - name: fleet
          secret:
            secretName: {{ .Release.Name }}-fleet
            defaultMode: 288 # 0440
            items: [{key: cluster.json, path: cluster.json}, {key: fleet.json, path: fleet.json}, {key: ca.crt, path: ca.crt}]
        {{- include "flotilla.operatorVolumes" $ | nindent 8 }}
---
# For `flotilla token key`. The nodes' pods have the same account, but get no token of it.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "flotilla.labels" . | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ .Release.Name }}-fleet], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "flotilla.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-admin}
subjects: [{kind: ServiceAccount, name: {{ .Release.Name }}, namespace: {{ .Release.Namespace }}}]

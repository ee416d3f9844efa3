{{- /* A StatefulSet for each node, since only so can each pod have a Secret and a zone of its own. */}}
{{- range $node := (include "flotilla.topology" . | fromJson).nodes }}
{{- $name := printf "%s-%s" $.Release.Name $node.name }}
{{- $isHost := has "host" $node.roles }}
{{- $size := ternary $.Values.host $.Values.control $isHost }}
{{- $component := ternary "host" "control" $isHost }}
{{- range $volume := list "data" "mark" }}
{{- $class := $.Values.storageClass }}
{{- if and (eq $volume "mark") (kindIs "string" $.Values.markStorageClass) }}{{ $class = $.Values.markStorageClass }}{{ end }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}-{{ $volume }}
  labels: {{- include "flotilla.labels" $ | nindent 4 }}
    flotilla-node: {{ $node.name }}
    flotilla-volume: {{ $volume }}
    {{- if eq $volume "mark" }}
    # A mark that goes back with its data cannot show that the data is old.
    velero.io/exclude-from-backup: "true"
    {{- end }}
  annotations:
    # It is deleted only once its node has been drained and forgotten.
    helm.sh/resource-policy: keep
spec:
  accessModes: [{{ $.Values.accessMode }}]
  {{- if kindIs "string" $class }}
  storageClassName: {{ quote $class }}
  {{- end }}
  resources:
    requests:
      storage: {{ ternary $size.storage "1Gi" (eq $volume "data") }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "flotilla.labels" $ | nindent 4 }}
    flotilla-node: {{ $node.name }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: 1
  # Kubernetes would update all nodes at once. The job "finish" replaces them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "flotilla.labels" $ | nindent 6 }}
      flotilla-node: {{ $node.name }}
  template:
    metadata:
      labels: {{- include "flotilla.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $component }}
        flotilla-node: {{ $node.name }}
        flotilla-site: {{ $node.site }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "flotilla.pod" $ | nindent 6 }}
      serviceAccountName: {{ $.Release.Name }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 95
      {{- $zone := get (get $.Values.sites $node.site | default dict) "zone" }}
      nodeSelector: {{ merge (ternary (dict "topology.kubernetes.io/zone" $zone) dict (not (empty $zone))) $.Values.nodeSelector | toJson }}
      {{- if $.Values.separateSites }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "flotilla.labels" $ | nindent 18 }}
                  app.kubernetes.io/component: {{ $component }}
                {{- if $isHost }}
                matchExpressions:
                  - {key: flotilla-site, operator: NotIn, values: [{{ quote $node.site }}]}
                {{- end }}
      {{- end }}
      containers:
        - name: node
          {{- include "flotilla.container" $ | nindent 10 }}
          args: [node, --fleet=/etc/flotilla/fleet.json, --name={{ $node.name }}, --dir=/var/lib/flotilla/node]
          env:
            - name: FLOTILLA_MEMORY_MIB
              valueFrom: {resourceFieldRef: {resource: limits.memory, divisor: 1Mi}}
            - name: FLOTILLA_JAVA_OPTS
              value: {{ printf "-XX:ActiveProcessorCount=%d %s" (int $size.cpu) $.Values.javaOptions | trim | quote }}
          resources:
            # A limit on CPU would let a compaction throttle the loop that sends heartbeats.
            requests: {cpu: {{ $size.cpu }}, memory: {{ $size.memory }}}
            limits: {memory: {{ $size.memory }}}
          ports:
            - {name: metrics, containerPort: 7101}
            {{- if $isHost }}
            - {name: clients, containerPort: 8443}
            {{- end }}
          # Until this passes, the pod is not ready, and so no other may be evicted or updated.
          # Filling an empty volume can take hours, and a restart would not help.
          startupProbe:
            httpGet: {path: /started, port: metrics}
            periodSeconds: 1
            timeoutSeconds: 6
            failureThreshold: 604800
          livenessProbe:
            httpGet: {path: /health, port: metrics}
            timeoutSeconds: 6
            failureThreshold: 6
          {{- if $isHost }}
          # For clients. It goes on passing while another node is away.
          readinessProbe:
            httpGet:
              path: /ready
              port: clients
              scheme: {{ ternary "HTTP" "HTTPS" (eq (toString $.Values.fleet.edge_tls) "false") }}
            periodSeconds: 2
            timeoutSeconds: 3
          # A stopping edge refuses connections, so the Service must have dropped it first.
          lifecycle: {preStop: {sleep: {seconds: 3}}}
          {{- end }}
          volumeMounts:
            - {name: fleet, mountPath: /etc/flotilla, readOnly: true}
            {{- if and $isHost $.Values.httpsSecret }}
            - {name: https, mountPath: /etc/flotilla-https, readOnly: true}
            {{- end }}
            - {name: data, mountPath: /var/lib/flotilla}
            - {name: mark, mountPath: /var/lib/flotilla-marks}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: fleet, secret: {secretName: {{ $name }}, defaultMode: 288}} # 0440
        {{- if and $isHost $.Values.httpsSecret }}
        - {name: https, secret: {secretName: {{ $.Values.httpsSecret }}, defaultMode: 288}}
        {{- end }}
        - {name: data, persistentVolumeClaim: {claimName: {{ $name }}-data}}
        - {name: mark, persistentVolumeClaim: {claimName: {{ $name }}-mark}}
        - {name: tmp, emptyDir: {}}
{{- end }}

# docs/operate/kubernetes.md explains these. bin/image builds the image.
image:
  repository: localhost/flotilla
  tag: "" # The chart's appVersion.
  pullPolicy: IfNotPresent
  pullSecrets: []

# Each site has a number of hosts, and may have a zone. Set a site to null to drain it.
sites:
  a: {hosts: 1, region: main, zone: ""}
  b: {hosts: 1, region: main, zone: ""}
  c: {hosts: 1, region: main, zone: ""}
# Keeps different sites off one machine. Turn it off only to try the chart on a small cluster.
separateSites: true

# cpu is a number of whole cores, and memory is the node's budget: 4Gi or more.
host: {cpu: 2, memory: 4Gi, storage: 100Gi}
# More than one control node needs a catalog_url.
control: {count: 1, cpu: 1, memory: 4Gi, storage: 10Gi}
storageClass: null # The cluster's default.
markStorageClass: null # The same as storageClass. Choose a class of which nothing takes snapshots.
# ReadWriteOncePod keeps two pods off one volume. Only CSI drivers offer it.
accessMode: ReadWriteOncePod

# Fields of the topology file, such as catalog_url, backup, domain and trusted_proxies.
fleet: {}
# A Secret whose keys those fields can name, as in catalog_url: {env: CATALOG_URL}.
envFromSecret: ""
# A copy of a lost fleet's Secret NAME-fleet. The install then restores that fleet from its backup.
restoreFrom: ""
# Restore though the backup of the catalog has lost its end.
acceptOlder: false

service: {type: ClusterIP, port: 8443, clusterIP: "", annotations: {}}
publicUrl: "" # The Service's own address.
# A TLS Secret for the edges to present, with its key in PKCS #8.
httpsSecret: ""
# If a private authority signed it, the key of that Secret which has the authority, such as ca.crt.
httpsAuthority: ""

javaOptions: ""
podAnnotations: {}
serviceAccountAnnotations: {}
nodeSelector: {}
tolerations: []
clusterDomain: cluster.local

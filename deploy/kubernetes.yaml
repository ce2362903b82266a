# Six nodes in three zones. See docs/service.md for how to use it.
apiVersion: v1
kind: List
items:
  # This gives each pod a name. Pods must find each other before they are ready.
  - apiVersion: v1
    kind: Service
    metadata: {name: nodes}
    spec:
      clusterIP: None
      publishNotReadyAddresses: true
      selector: {app: tappet}
      ports: [{name: client, port: 7001}, {name: http, port: 8001}, {name: peer, port: 9001}]

  # This is the plain address of any node that is ready.
  - apiVersion: v1
    kind: Service
    metadata: {name: tappet}
    spec:
      selector: {app: tappet}
      ports: [{name: plain, port: 6379}]

  # A pod is ready only once its groups can count on it again, so no drain takes a second one before that.
  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: tappet}
    spec:
      maxUnavailable: 1
      selector: {matchLabels: {app: tappet}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tappet-a}
    spec: &set
      replicas: 2
      serviceName: nodes
      podManagementPolicy: Parallel
      # Three sets that rolled by themselves would stop three nodes at once.
      updateStrategy: {type: OnDelete}
      selector: {matchLabels: &a {app: tappet, zone: a}}
      volumeClaimTemplates:
        - metadata: {name: data}
          spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
      template:
        metadata: {labels: *a}
        spec: &pod
          nodeSelector: {topology.kubernetes.io/zone: zone-a}
          affinity:
            podAntiAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tappet}}}
          # Otherwise the Service "tappet" would set variables that begin with TAPPET_.
          enableServiceLinks: false
          automountServiceAccountToken: false
          securityContext: &user {runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
          containers:
            - name: tappet
              image: &image tappet
              imagePullPolicy: IfNotPresent
              args: [serve]
              env:
                - {name: TAPPET_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
                - {name: TAPPET_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
                - {name: TAPPET_ADVERTISE, value: $(TAPPET_NAME).nodes.tappet.svc}
                - {name: TAPPET_JOIN, value: "tappet-a-0.nodes.tappet.svc:9001,tappet-b-0.nodes.tappet.svc:9001,tappet-c-0.nodes.tappet.svc:9001"}
                - {name: TAPPET_PLAIN, value: ":6379"}
                - {name: TAPPET_CREDENTIALS, value: /credentials}
                - {name: TAPPET_WITNESS_DIR, value: /host-memory/tappet}
              resources: {requests: {cpu: "4", memory: 8Gi}, limits: {memory: 8Gi}}
              readinessProbe: {httpGet: {path: /readyz, port: 8001, scheme: HTTPS}, periodSeconds: 1}
              securityContext: &confined {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
              volumeMounts:
                - {name: data, mountPath: /data}
                - {name: credentials, mountPath: /credentials, readOnly: true}
                - {name: witness, mountPath: /host-memory}
          volumes:
            - {name: credentials, secret: {secretName: tappet-node, defaultMode: 0440}}
            # The witness must outlive the pod, and not the machine. In an emptyDir, every new pod would count as a reboot.
            - {name: witness, hostPath: {path: /dev/shm, type: Directory}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tappet-b}
    spec:
      <<: *set
      selector: {matchLabels: &b {app: tappet, zone: b}}
      template:
        metadata: {labels: *b}
        spec: {<<: *pod, nodeSelector: {topology.kubernetes.io/zone: zone-b}}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tappet-c}
    spec:
      <<: *set
      selector: {matchLabels: &c {app: tappet, zone: c}}
      template:
        metadata: {labels: *c}
        spec: {<<: *pod, nodeSelector: {topology.kubernetes.io/zone: zone-c}}

  # Once this holds the cluster's id, init founds nothing, even if every node has lost its disk.
  - apiVersion: v1
    kind: PersistentVolumeClaim
    metadata: {name: tappet-id}
    spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}

  - apiVersion: batch/v1
    kind: Job
    metadata: {name: tappet-init}
    spec:
      backoffLimit: 10
      template:
        spec:
          restartPolicy: OnFailure
          enableServiceLinks: false
          automountServiceAccountToken: false
          securityContext: *user
          containers:
            - name: init
              image: *image
              imagePullPolicy: IfNotPresent
              args:
                - init
                - --login=/login
                - --id-file=/id/cluster
                - tappet-a-0.nodes.tappet.svc:7001
                - tappet-a-1.nodes.tappet.svc:7001
                - tappet-b-0.nodes.tappet.svc:7001
                - tappet-b-1.nodes.tappet.svc:7001
                - tappet-c-0.nodes.tappet.svc:7001
                - tappet-c-1.nodes.tappet.svc:7001
              securityContext: *confined
              volumeMounts: [{name: login, mountPath: /login, readOnly: true}, {name: id, mountPath: /id}]
          volumes:
            - {name: login, secret: {secretName: tappet-admin, defaultMode: 0440}}
            - {name: id, persistentVolumeClaim: {claimName: tappet-id}}

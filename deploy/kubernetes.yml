# Six nodes in three zones. See docs/kubernetes.md, which also makes the Secret.
apiVersion: v1
kind: ConfigMap
metadata:
  name: windlass
data:
  node.conf: |
    # The window is fixed. See docs/commands.md for changing other settings.
    window = 1m
    grace = 5s
    data = /var/lib/windlass/node
---
apiVersion: v1
kind: Service
metadata:
  name: windlass
spec:
  clusterIP: None
  # Nodes must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {app: windlass}
  ports:
    - {name: https, port: 7400}
    - {name: resp, port: 7407}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: windlass
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: windlass}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: windlass
spec:
  serviceName: windlass
  replicas: 6
  # No node gets ready by itself. An update still goes one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {app: windlass}
  template:
    metadata:
      labels: {app: windlass}
    spec:
      automountServiceAccountToken: false
      # Otherwise Kubernetes sets variables such as WINDLASS_PORT.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # A node takes its pod's name for its machine's, so two pods must not share one.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: windlass}
      topologySpreadConstraints:
        # No zone may hold three of the five voters.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: windlass}
            matchExpressions:
              - {key: apps.kubernetes.io/pod-index, operator: In, values: ["0", "1", "2", "3", "4"]}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: windlass}
      containers:
        - name: windlass
          image: windlass:0.8.0
          command: [/opt/windlass/deploy/start-pod, --config, /etc/windlass/node.conf]
          env:
            # How many nodes the cluster was created with. It stays the same when nodes are added.
            - {name: FIRST_NODES, value: "6"}
            - {name: PORT, value: "7400"}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_DOMAIN, value: windlass.$(POD_NAMESPACE).svc}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: CREDENTIALS_ARCHIVE, value: /run/secrets/windlass/node.tar.gz}
            - {name: CREDENTIALS_FOLDER, value: /run/windlass}
            # A pod returns at a new address, and the JVM would remember the old one for 30 s.
            - {name: WINDLASS_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=2}
          ports:
            - {name: https, containerPort: 7400}
            - {name: resp, containerPort: 7407}
          resources:
            # A node takes three quarters of the limit. A limit on the CPU would make it look slow.
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {path: /live, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /live, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # Updates and evictions go on to the next pod only once every copy is in place again.
          readinessProbe:
            httpGet: {path: /replicated, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/windlass}
            - {name: config, mountPath: /etc/windlass, readOnly: true}
            # Only this pod's entry of the Secret.
            - {name: archive, mountPath: /run/secrets/windlass/node.tar.gz, subPathExpr: $(POD_NAME).tar.gz, readOnly: true}
            - {name: credentials, mountPath: /run/windlass}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: windlass}}
        - {name: archive, secret: {secretName: windlass}}
        - {name: credentials, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}

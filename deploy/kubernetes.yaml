# Five voters. Needs the Secret `lockstep` and an image from deploy/Dockerfile: see docs/deployment.md.

# Gives each pod the name lockstep-N.lockstep, also before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: lockstep
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: lockstep }
  ports:
    - { name: http, port: 7700 }
    - { name: peer, port: 7800 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lockstep
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: lockstep }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lockstep
spec:
  serviceName: lockstep
  replicas: 5
  # The cluster forms only once all five run, so no pod can wait for another to become ready.
  podManagementPolicy: Parallel
  # Lets a restarted pod fill its caches before an update stops the next one.
  minReadySeconds: 30
  selector:
    matchLabels: { app: lockstep }
  template:
    metadata:
      labels: { app: lockstep }
    spec:
      # Kubernetes would add variables named LOCKSTEP_*, which the server reads as flags.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: lockstep }
      # Two, two and one pod in three zones. A cluster with fewer zones, or none, still schedules them.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: lockstep }
      containers:
        - name: lockstep
          image: lockstep
          imagePullPolicy: IfNotPresent
          args:
            - serve
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --data-dir=/var/lib/lockstep/data
            - --runtime-dir=/run/lockstep
            - --http-addr=0.0.0.0:7700
            - --peer-addr=0.0.0.0:7800
            - --peers=lockstep-0=lockstep-0.lockstep:7800
            - --peers=lockstep-1=lockstep-1.lockstep:7800
            - --peers=lockstep-2=lockstep-2.lockstep:7800
            - --peers=lockstep-3=lockstep-3.lockstep:7800
            - --peers=lockstep-4=lockstep-4.lockstep:7800
            - --master-key-file=/etc/lockstep/master-key
            - --previous-master-key-file=/etc/lockstep/previous-master-key
            - --cluster-secret-file=/etc/lockstep/cluster-secret
            - --previous-cluster-secret-file=/etc/lockstep/previous-cluster-secret
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes 1.35 copies this label from the pod's host. Without it, the node has no zone.
            - name: POD_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          ports:
            - { name: http, containerPort: 7700 }
            - { name: peer, containerPort: 7800 }
          # No liveness probe: restarting a node that waits for its peers never helps it.
          # An empty or unreachable node passes /health, so a drain could then take a majority.
          readinessProbe:
            httpGet: { path: /health/fresh, port: http }
            periodSeconds: 1
            failureThreshold: 2
          resources:
            requests: { cpu: "2", memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
          volumeMounts:
            - { name: data, mountPath: /var/lib/lockstep }
            - { name: runtime, mountPath: /run/lockstep }
            - { name: secrets, mountPath: /etc/lockstep, readOnly: true }
      volumes:
        # Survives a restart of the container, and not a reboot or a move to another host.
        - name: runtime
          emptyDir: { medium: Memory, sizeLimit: 1Mi }
        - name: secrets
          secret: { secretName: lockstep, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }

# A storage node. Only the first four keys differ between machines. docs/configuration.md lists every key.
id: storage-1
zone: zone-a
listen: 0.0.0.0:7401
advertise: storage-1.example.com:7401

# /healthz, /readyz and /metrics, as plain HTTP without authentication.
monitoring_listen: 127.0.0.1:7400

data_dir: /srv/packtable/data
# Keep state_dir on another disk than data_dir, and never restore it from a backup or a snapshot.
state_dir: /var/lib/packtable

# This mapping is the same on every storage node and front end.
cluster:
  secret_file: cluster-secret
  initial_members:
    - {id: storage-1, zone: zone-a, address: "storage-1.example.com:7401"}
    - {id: storage-2, zone: zone-b, address: "storage-2.example.com:7401"}
    - {id: storage-3, zone: zone-c, address: "storage-3.example.com:7401"}
  tls:
    certificate_file: node.pem
    private_key_file: node-key.pem
    ca_file: ca.pem

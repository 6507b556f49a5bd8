# A front end. Only `zone` differs between them. docs/configuration.md lists every key.
listen: 0.0.0.0:8443
zone: zone-a
tls:
  certificate_file: https.pem
  private_key_file: https-key.pem
ssh:
  listen: 0.0.0.0:2222
  host_key_file: ssh-host-key

admin_token_file: admin-token
token_signing_key_file: token-signing-key
scratch_dir: /var/cache/packtable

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

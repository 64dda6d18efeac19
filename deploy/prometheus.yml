rule_files: [alerts.yml]
scrape_configs:
  - job_name: slicefarm
    scheme: https
    tls_config:
      ca_file: slicefarm-authority.pem # from `slicefarm certificates`
    authorization:
      credentials_file: slicefarm-token # from `slicefarm token --metrics`
    static_configs:
      - targets: [tier-a:7410, tier-b:7410]
        labels: { role: coordinator }
      - targets: [tier-a:7420, tier-b:7420, tier-c:7420]
        labels: { role: store }

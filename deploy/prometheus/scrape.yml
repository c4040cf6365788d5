# A whole prometheus.yml. Merge it into your own, and list every coordinator.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: firstfault
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/firstfault/credentials/ca.pem}
    authorization: {credentials_file: /etc/firstfault/credentials/tokens/reader.token}
    static_configs:
      - targets: [mgmt1:7401, mgmt2:7401, mgmt3:7401, mgmt4:7401, mgmt5:7401]

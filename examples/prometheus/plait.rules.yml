# Example alerts. Put this file beside the prometheus.yml that `plait prometheus` writes.
# Only a site's cutter reports on the site, and the role moves, so those rules aggregate by site.
groups:
  - name: plait
    rules:
      - alert: PlaitSiteNotPublishing
        # It also fires when no node reports on the site, which silences the other rules for that site.
        expr: |
          group by (site, placement) (up{job=~"plait-.*"} or plait_quorate)
          unless on (site, placement) plait_site_publishing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.site }} publishes no cuts, or cannot be scraped"
      - alert: PlaitNodeDown
        expr: up{job=~"plait-.*"} == 0 or plait_quorate == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is down, or cut off from its site"
      - alert: PlaitLinkDown
        expr: min by (site, peer) (plait_link_up) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.site }} does not hear {{ $labels.peer }}"
      - alert: PlaitLagging
        expr: max by (site, peer) (plait_link_lag_seconds) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} is more than a minute behind {{ $labels.peer }}"
      - alert: PlaitUnflushedData
        expr: max by (site) (plait_site_unflushed_bytes) > 10e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }}B would be lost with {{ $labels.site }}"
      - alert: PlaitStraggler
        expr: max by (site) (plait_site_oldest_straggler_seconds) > 300
        labels: { severity: warning }
        annotations:
          summary: "A log is held back at {{ $labels.site }}; `plait status` shows what it waits for"
      - alert: PlaitShortOfCopies
        expr: max by (site) (plait_site_short_of_copies_bytes) > 0 or min by (site) (plait_site_index_complete) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} is short of copies of its data or its index"
      - alert: PlaitDataMissing
        expr: max by (site) (plait_site_missing_bytes) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No node that {{ $labels.site }} can reach holds {{ $value | humanize }}B"
      - alert: PlaitDiskFilling
        expr: plait_disk_free_bytes / plait_disk_size_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its space left"
      - alert: PlaitRefusingWrites
        expr: sum by (site) (increase(plait_refusals_total{cause="no_space"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.site }} refuses writes for lack of space or quota"
      - alert: PlaitFloorStuck
        expr: |
          max by (site, placement) (plait_site_floor_overdue_bytes) > 0
          unless min by (site, placement) (plait_floor_age_seconds) < max by (site, placement) (plait_site_retention_seconds) + 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} reclaims nothing; `plait status` shows what holds the floor"
      - alert: PlaitDamage
        expr: increase(plait_damaged_bytes_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} found damaged data on its disk"
      - alert: PlaitSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (site, le) (rate(plait_ack_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One write in a hundred at {{ $labels.site }} waits {{ $value | humanizeDuration }} or more"
      - alert: PlaitOldKey
        expr: time() - plait_certificate_issued_timestamp_seconds > 365 * 86400
        labels: { severity: info }
        annotations:
          summary: "The key of {{ $labels.node }} is more than a year old"
      - alert: PlaitClientKeyExpiring
        expr: min by (site) (plait_client_expiry_timestamp_seconds) - time() < 7 * 86400
        for: 1h
        labels: { severity: info }
        annotations:
          summary: "A client at {{ $labels.site }} has credentials that expire within a week"
      - alert: PlaitMixedReleases
        expr: sum by (site) (increase(plait_foreign_versions_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Nodes or clients of another release are dialling {{ $labels.site }}"

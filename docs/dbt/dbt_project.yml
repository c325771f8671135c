name: farm
profile: farm
flags:
  send_anonymous_usage_stats: false

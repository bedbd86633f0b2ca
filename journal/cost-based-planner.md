# A planner that goes by cost

Rules without row counts took the older of two indexes, and began joins at their large side. The planner now probes the trees.

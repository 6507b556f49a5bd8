# Affinity between front ends

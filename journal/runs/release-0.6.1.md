# The checks of release 0.6.1

# Where the time goes

## Question

Five replicas on separate hosts run the main job. In each phase, how far is the time from the hardware's limit, do the hosts
compute, send, use the disk or wait, and what fails first when the load rises? One machine cannot answer that: it has neither the
cores for five 8-core nodes nor a network.

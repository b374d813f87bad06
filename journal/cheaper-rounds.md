# The cost and the pace of a round

# The full fleet at its true size

**The question that needs separate machines:** is `muravia-grid.toml` on time on 21 hosts of 8 cores, and if not, where does the time go? [One cell](cell-on-separate-machines.md) cannot show what three share:
consoles and followers that span cells, a skew that loads the cells unequally, and the slowest of 21 machines. The smallest cluster has 21 hosts of 8 cores, 21 wormholes of 2, and 12 generators of 6.

# Steady late writes hold up offloading

State: fixed

**Found by** a model that read the code.

**How it showed.** A real node had 30 old windows, ten of which got late points every second. Nothing was offloaded for ten minutes. Then a part was, and the rest was still due after 22 minutes. `status` exited 0 throughout. All was offloaded 45 s after the writes had stopped.
With late points in one window or none, all was offloaded within a minute. In the simulator, ten such windows stayed for the whole hour, and offloading began once the writes had stopped.

**Cause.** Only a window that has settled is offloaded. Late points in three or more windows of a head count as a load, in which `upkeep.quietAfter` has every window of the node wait for 10 minutes and 5 s.
Seals come every 10 minutes, so the windows that get late points never settle. By the code, they no longer wait once a disk is short of space.

**Fix.** A span that is due for the store counts as quiet once late points have kept it from that for half an hour. It is then merged and offloaded, and so is each half hour's worth after that.
Other windows still wait ten minutes during such writes, as they do during any load.

**Tests.** `TestWindowsWithSteadyLateWritesAreOffloaded`.

**Cost.** A load that stays in the same windows for hours has them merged and offloaded every half hour. Later merges may read those slices from the store.

# Steady late writes hold up offloading

State: open

**Found by** a model that read the code.

**How it showed.** A real node had 30 old windows, ten of which got late points every second. Nothing was offloaded for ten minutes. Then a part was, and the rest was still due after 22 minutes. `status` exited 0 throughout. All was offloaded 45 s after the writes had stopped.
With late points in one window or none, all was offloaded within a minute. In the simulator, ten such windows stayed for the whole hour, and offloading began once the writes had stopped.

**Cause.** Only a window that has settled is offloaded. Late points in three or more windows of a head count as a load, in which `upkeep.quietAfter` has every window of the node wait for 10 minutes and 5 s.
Seals come every 10 minutes, so the windows that get late points never settle. By the code, they no longer wait once a disk is short of space.

**Fix.** None was tried.

**Tests.** `TestWindowsWithSteadyLateWritesAreOffloaded` is expected to fail.

**Cost.** None.

# SIGILL on processors without ADX

The x86-64 wheel of pyblst is compiled for ADX, which processors before 2014 and the default models of some hypervisors lack. `peermean init` died with SIGILL.

| Option | Sign, ms | Verify, ms | Verdict |
|---|---|---|---|
| blst, and an error without ADX | 0.24 to 0.33 | 1.4 to 1.9 | The member still cannot join |
| arkworks everywhere | 0.87 to 1.23 | 2.1 to 3.2 | One code path, but slower votes for all |
| arkworks only without ADX | | | Chosen |

These are CPU times of three alternating runs on a busy host. The guess that arkworks would verify faster, since it needs no conversion of points, was wrong.
It does not multiply in constant time, so each signature splits the key into two random factors. The feature comes from LLVM's CPUID query, because `/proc/cpuinfo` shows the host under user-mode emulation.

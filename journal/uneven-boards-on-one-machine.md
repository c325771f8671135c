# Uneven boards on one machine

## The problem

On the slice a correlation took 6.5 s, and [on the whole farm](the-farm-on-49dae4aa.md) 18 to 35. The slice had even, quick boards, ran no scan beside its users, and had no power cut.
So it could not show what the farm waits for: its last few tasks. The whole farm's times had also come from a patched build and a script, and could not be had again.

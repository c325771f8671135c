# A backward window over another fails in the swarm

**Status:** fixed

**Found by** seed 33 of `generated_windows_agree_however_series_stop_and_start_at_midnight`, in 21 runs of 76, since it depends on which tiles a task is dealt.

A window in `DESC` order of time whose frame is one instant, over one with a frame of time, failed with "the rows of a series have come out of order". No answer was wrong.
The lower window runs on one group of tiles after another, and those were always taken earliest first. The upper one needs no margin, and so reads them as one stream. By reading, 49dae4aa does the same.

The groups now come in the order of their scan. `a_backward_window_over_one_with_margins_gets_the_latest_tile_first` failed in 8 runs of 8 without that, and passes with it, as did seed 33 in 40 runs.

# The whole farm on separate machines

## The question

Do 700 boards, with processors of their own and 40 real queues, meet the targets on 39 billion distinct rows? [The slice](the-farm-run.md) cannot say:
its boards share one machine's processors, and each has an eighth of its share of the rows.

A rehearsal comes first, and asks the same of four sheds with a tenth of the rows. That is the smallest farm in which every board has its true share, every link its
true number of boards, and a lost shed leaves more than two. It must also say what a load costs, so that the full size can be priced before it is started.

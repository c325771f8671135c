# A smaller farm on separate machines

## The questions

[The whole farm](the-whole-farm.md) left two questions that one machine cannot answer, since its boards would share their processors.

1. Why do jobs that pass many rows through the bucket take over a minute, while links and processors are four fifths idle? Four sheds are the fewest in which every board has its true share.
2. What do an outage and a lost shed add at the peak, is every row there afterwards, and what is each class's p99 with enough samples?

# Where the time goes at full size

## The question

On one machine, a 21st of the ordinary scan has a tail of 0.86 s. At full size it is 2.8 s, and one machine cannot show why, since its cores and links are all alike.
**Which steps hold the other 2 s, are the machines busy or waiting meanwhile, and why are the last workers last?** The answer decides what is made quicker first.

The targets are stated for [the manual's layout](../docs/performance.md#method), so that is the smallest cluster that answers it: three ordinary scans, and one of each slower recipe.

# A second sender's burst outran its own refusals

**Found by** a model that repeated the tests on overloaded cores. Two clients opened an empty scan, and one sent half of it. The other then sent all its projections at once. In 12 of 37 runs the mixture completed.

**Cause.** Those projections all said that they could not show a mixture, since none had been acknowledged yet. The refused ones were sent again to say otherwise, and came up to 1.6 s after the scan was full. Its slices wait for 1 s.

**Fix.** A client that joins a scan sends its first projection alone, also if the scan was empty. If that is refused, it adds nothing, and the first sender can go on. If not, each later refusal counts at once.

**Cost.** Such a client's other projections wait for one answer.

**What is left.** The client that created the scan does not know of another, and can still lose that race.

**Test.** `test_one_that_opened_it_empty_tries_its_first_projection_alone` replaces the case that expected the scan to fail.

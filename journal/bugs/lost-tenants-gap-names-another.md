# A lost tenant's deletion showed as a live tenant's

- **Found by.** A model, by reading; shown in the simulator.
- **How it showed.** A purge dropped a lost `acme`. A feed of all tenants then said that the live tenant `acme (lost)` was deleted.
- **Cause.** The removal has that name, so that it does not pass for the heir's.
- **Fix.** The feed leaves the gap out if the name is another tenant's. It leaves out the lost tenant's events already.
- **Test.** `GivenUpEventsTest.aLostTenantsEventsArePurgedOnlyOnRequestAndNothingIsGoneBefore`.

// Preloaded into a node, it stands in for a bug in SQLite: the SQL function acosh() crashes.
double acosh(double x) {
  return x + *(volatile double *)0;
}

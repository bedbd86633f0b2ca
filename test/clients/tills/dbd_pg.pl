# Each statement handle sends a DEALLOCATE as it goes out of scope, where it can raise no error.
use strict;
use DBI;
$| = 1;
my $db = DBI->connect("dbi:Pg:", undef, undef, {AutoCommit => 0, RaiseError => 1, PrintError => 0, PrintWarn => 0});
my $state;
$db->{HandleError} = sub { $state = $_[1]->state; 0 };

sub post {
  my ($payment, @legs) = @_;
  my $entry = $db->prepare("INSERT INTO leg VALUES (?, ?)");
  my $check = $db->prepare("SELECT count(*) FROM leg WHERE payment = ?");
  for my $leg (@legs) { $entry->execute($payment, $leg); $check->execute($payment); $check->finish }
}

print "ready\n";
while (my $payment = <STDIN>) {
  chomp $payment;
  my $is_done = eval { post($payment, 1, 2); post($payment, 3); post($payment, 4, 5); $db->commit };
  my $told = $is_done ? "committed 1 2 3 4 5" : "failed $state";
  eval { $db->rollback } unless $is_done;
  print "$told\n";
}

# With room for one prepared statement, it sends DEALLOCATE by itself.
require "active_record"
$stdout.sync = true
ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"], statement_limit: 1)

class Leg < ActiveRecord::Base
  self.table_name = "leg"
end

def pay(payment)
  Leg.transaction do
    Leg.create!(payment: payment, number: 1)
    Leg.where(payment: payment).first
    Leg.transaction(requires_new: true) { Leg.create!(payment: payment, number: 2) }
    begin
      Leg.transaction(requires_new: true) { Leg.create!(payment: payment, number: 1) }
    rescue ActiveRecord::RecordNotUnique
      Leg.find_by(payment: payment, number: 1)
    end
    Leg.create!(payment: payment, number: 3)
  end
end

Leg.new.id
puts "ready"
$stdin.each_line do |line|
  pay(line.to_i)
  puts "committed 1 2 3"
rescue ActiveRecord::ActiveRecordError, PG::Error => error
  error = error.cause while error.cause # It drops a connection whose ROLLBACK TO fails, and raises that too.
  puts "failed #{error.try(:result)&.error_field(PG::PG_DIAG_SQLSTATE)}"
end

# Plots a file written by `lockstep-bench run --timeline` for five nodes:
#   gnuplot -c timeline.gnuplot TIMELINE.csv OUTPUT.png
set datafile separator ","
set terminal pngcairo size 1000,640 font ",10"
set output ARG2
stats ARG1 using "unix_time" nooutput
start_time = STATS_min
set xrange [0:STATS_max - start_time]
set grid
set key top right horizontal
set multiplot layout 3,1
set lmargin 10
set ylabel "search latency, ms"
set logscale y
plot for [name in "p50 p99"] ARG1 using (column("unix_time") - start_time):(column(name."_ms")) with lines title name
unset logscale y
set ylabel "lag, tasks"
plot for [node = 1:5] ARG1 using (column("unix_time") - start_time):(column("lag_".node)) with points pointtype 7 pointsize 0.4 title "node ".node
set ylabel "fresh nodes"
set xlabel "seconds"
set yrange [0:6]
plot ARG1 using (column("unix_time") - start_time):(sum [node = 1:5] column("fresh_".node)) with steps notitle
unset multiplot

# Plots the files ENGINE.csv, written by `lockstep-bench capacity --curve`, of the current directory:
#   gnuplot -c curve.gnuplot OUTPUT.png
set datafile separator ","
set terminal pngcairo size 1000,480 font ",10"
set output ARG1
set logscale xy
set grid
set key top left
set xlabel "offered searches/s per core"
set ylabel "p99, ms (a failed search counts as 10 s)"
plot for [engine in "Lockstep OpenSearch Meilisearch"] engine.".csv" using 1:3 with points pointtype 7 title engine, \
    20 with lines dashtype 2 linecolor "black" title "limit"

# Run `gnuplot latency-by-load.gnuplot` in this directory.
set terminal svg size 760,380 font "sans-serif,12" background "white"
set output "latency-by-load.svg"
set xlabel "Offered load, Gb/s"
set ylabel "Latency, ms"
set xrange [4:26]
set yrange [0:160]
set grid
set key outside right top
set style data linespoints
releases = "0.4.0 0.3.0"
colors = "#0072b2 #d55e00"
measures = "'p50' 'small p99' 'elephant p99'"
plot for [release = 1:2] for [measure = 1:3] "latency-by-load.tsv" index release - 1 using 1:(column(measure + 1)) \
       linecolor rgb word(colors, release) dashtype measure pointtype 3 + 2 * measure pointsize 0.6 \
       title word(releases, release) . " " . word(measures, measure), \
     100 with lines linecolor "black" title "limit"
